# Between a worker and its node

**The problem.** Values under 1 MiB crossed the Unix socket, and the main job's 7.6 GiB cross twice. On one node the profile
gave the kernel 20 of 48 core-seconds, and `_copy_from_iter` alone 8: a socket copies each byte in and out again, through
pages that it allocates anew for every write, and that are therefore in no cache.

**Options.**

| | Copies for each crossing | What became of it |
|---|---|---|
| The socket | 2, through fresh pages | The old way. Smaller buffers were no better. |
| A memory file for each segment (a7403f3) | 0, but each page is supplied as shared memory and mapped twice | No faster than the socket, and a descriptor each. |
| Readers map the node's store | 0 | Not built. A column touches a page or two of each of 2,000 segments, so every worker would fault in nearly every page. |
| `process_vm_writev` | 1 | Not built. Containers and Yama may refuse it. |
| **A hatch: shared memory that is used again** | 1 | Kept. |

Each direction of a link has 24 MiB of address space, with no pages until it is used and none a second after. A worker packs
its returns straight into its hatch, and the node copies them out into its store. The node gathers a task's inputs into its
own, and the worker sums and decodes them where they lie. What does not fit goes by the socket as before, so there is no
waiting for room, and nothing to deadlock.

The one danger is a fork. An array that lay in the hatch would be held by the child without being counted, and would change
under it. So an array or buffer under 1 MiB is copied out as it is decoded, which costs what the socket's second copy did.

**Measured.** Core-seconds for one job, by `perf`, on a shared Intel machine, where `bytes.translate` alone varied from 5.2
to 7.4:

| | Socket | Hatch |
|---|---|---|
| Embedded, in the kernel | 21.3 | 8.3 |
| Embedded, in all | 48 | 38 to 42 |
| 32 nodes, in all but giving pages back | 67 | 54 |

Seconds on quiet 32-core machines (AMD EPYC), each run in order and every answer checked. Two runs on one machine differ by
up to a tenth, so only the larger steps mean anything.

| | 3b1a629, the socket | The hatch |
|---|---|---|
| Embedded | 3.60, 3.85, 3.58 (the host was busy: floor 1.2) | 2.95 (floor 1.08), 2.25 (0.84) |
| 32 nodes | 7.90 (a fresh machine), 3.93, 3.89, 3.77 (floor 0.9) | 3.43, 3.59, 3.80, 4.25 (the host grew busy: floor 0.95 to 1.28) |
| 400 nodes | 10.6, 6.65, 6.38 | 7.03, 4.96, 5.12 |

## What else was tried

Commit 0c7f4af has each behind a knob. Embedded, on one machine (floor 0.8), unless it says otherwise:

| | Seconds | Kept? |
|---|---|---|
| All that was kept, but with 16 threads in the node | 2.40, 2.05 | |
| glibc's `malloc` in the node, not mimalloc | 2.46, 2.41, 2.32; on 32 nodes 3.76, 3.54 against 3.27, 3.26 | mimalloc |
| Summing all inputs, and then copying all | 2.47, 2.27 | No: each is copied as it is summed |
| Stores that bypass the cache, in the gather | 2.11, 2.13; on 32 nodes 3.27, 3.41 | No |
| No prefetching of the next piece in the gather | 2.19, 2.12 | No prefetching |
| Two tasks sent ahead, and handed back only after 20 times the estimate | 2.07, 2.00; on 32 nodes 3.38, 3.53 | No: a short task could wait 0.8 s behind a long one |
| 8 threads in the node | 2.06, 2.19 | Yes |
| Pages asked for 256 KiB at a time, not touched (another machine: 2.25 without) | 3.25, 3.47 | No |

glibc grows a thread's heap with `mprotect`, a few pages at a time. Sampled under load, one of the node's threads was in that
call nearly half of the time. The price of mimalloc is 0.4 MiB more for an idle node.

**Wrong guesses.**

- We thought the gather was bound by the wait for each piece, and that prefetching would hide it. The time only moved from
  `memmove` to the prefetches.
- We thought that with `malloc` out of the way, asking for pages in batches would at last beat faults. Mapping each new slab
  needs the same lock.
- We tried huge pages again. Filling 16 GiB from 32 processes took 9 to 10.5 core-seconds with small pages, and 11 to 53 with huge.

**What is left** is memory traffic. Embedded, each byte is read or written about sixteen times, five of them by the job's own
Python, and 32 nodes add about six. The times are in that proportion, so we take these machines' memory to be the limit, but we
have not counted it in hardware.
