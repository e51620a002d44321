# Small values reach workers through shared memory that is reused

> [deposits.md](deposits.md) later replaced the socket for what does not fit.

## The problem

Values under 1 MiB crossed the Unix socket between a worker and its node, and the [main job](main-job.md)'s 7.6 GiB
cross it twice. On one node the job took about 60 core-seconds, of which 27 are its own Python. A third of the time was
in the socket, and an eighth in first touching pages. About 0.3 s went to starting workers and to the last hot reducer.

A later profile gave the kernel 20 of 48 core-seconds, and `_copy_from_iter` alone 8. A socket copies each byte in and
out again, through pages that it allocates anew for every write, and which are therefore in no CPU cache.

## The options

| Option | Copies for each transfer | Result |
|---|---|---|
| The socket | 2, through fresh pages | This was the old way. Smaller socket buffers were no better. |
| A memory file for each task's results (a7403f3) | 0, but each page is supplied as shared memory and mapped twice | On a shared Intel machine the job took 3.82, 2.35 and 2.43 s, against 2.51, 2.50 and 2.51 s. That is within the noise, and it costs a descriptor for each task. |
| Readers map the node's store | 0 | Not built. A reducer's inputs touch a page or two of each of 2,000 segments, so every worker would fault in nearly every page. |
| `process_vm_writev` | 1 | Not built. Containers and Yama may refuse it. |
| **An arena of shared memory that is reused** (0c6f4e3) | 1 | Kept. |

These are core-seconds for one job, measured by `perf` on a shared Intel machine, where `bytes.translate` alone varied
from 5.2 to 7.4.

| | Socket | Arena |
|---|---|---|
| One node, in the kernel | 21.3 | 8.3 |
| One node, in all | 48 | 38 to 42 |
| 32 nodes, in all, except for returning pages to the kernel | 67 | 54 |

These are seconds on quiet 32-core machines (AMD EPYC), for each run in order, with every answer checked. The two sides
were not run alternately, and two runs on one machine differ by up to a tenth, so only the larger steps mean anything.

| | 3b1a629, the socket | The arena |
|---|---|---|
| One node | 3.60, 3.85, 3.58 (the host was busy: floor 1.2) | 2.95 (floor 1.08), 2.25 (0.84) |
| 32 nodes | 7.90 (a fresh machine), 3.93, 3.89, 3.77 (floor 0.9) | 3.43, 3.59, 3.80, 4.25 (the host grew busy: floor 0.95 to 1.28) |
| 400 nodes | 10.6, 6.65, 6.38 | 7.03, 4.96, 5.12 |

Commit 0c7f4af has each of the following variations behind a switch. Most have two runs. They are on one node of one
machine (floor 0.8 s), unless the row says otherwise.

| | Seconds | Kept? |
|---|---|---|
| All that was kept, but with 16 threads in the node | 2.40, 2.05 | |
| glibc's `malloc` in the node, not mimalloc | 2.46, 2.41, 2.32; on 32 nodes 3.76, 3.54 against 3.27, 3.26 | mimalloc |
| Summing all inputs, and then copying all | 2.47, 2.27 | No: each is copied as it is summed |
| Non-temporal stores while the node gathers a task's inputs | 2.11, 2.13; on 32 nodes 3.27, 3.41 | No |
| No prefetching of the next piece in the gather | 2.19, 2.12 | No prefetching |
| Two tasks sent ahead, and handed back only after 20 times the estimate | 2.07, 2.00; on 32 nodes 3.38, 3.53 | No: a short task could wait 0.8 s behind a long one |
| 8 threads in the node | 2.06, 2.19 | Yes |
| Pages asked for 256 KiB at a time, not touched (another machine: 2.25 without) | 3.25, 3.47 | No |

## The choice

Each direction of a worker's link has an arena of 24 MiB of address space. It has no pages until it is used, and none a
second after its last use. A worker packs its results straight into its arena, and the node copies them out into its
store. The node gathers a task's inputs into its own arena, and the worker verifies and decodes them where they lie.
Whatever does not fit goes by the socket as before, so nobody waits for room, and nothing can deadlock.

The one danger is a fork. If an array lay in the arena, a child process would hold it without being counted, and the
array would change under the child. So an array or a buffer under 1 MiB is copied out as it is decoded, which costs what
the socket's second copy did.

The node also uses mimalloc. glibc grows a thread's heap with `mprotect`, a few pages at a time, and under load one of
the node's threads was in that call nearly half of the time. mimalloc costs an idle node 0.4 MiB more.

What is left is memory traffic. On one node, each byte is read or written about sixteen times, five of them by the job's
own Python. On 32 nodes there are about six more. The times are in that proportion, so we take these machines' memory
bandwidth to be the limit, but we have not counted it in hardware.

## Wrong guesses

- We thought that gathering inputs was bound by the wait for each piece, and that prefetching would hide it. The time
  only moved from `memmove` to the prefetches.
- We thought that with `malloc` out of the way, asking for pages in batches would at last beat faults. Mapping each new
  slab needs the same lock.
- We tried huge pages again. Filling 16 GiB from 32 processes took 9 to 10.5 core-seconds with small pages, and 11 to 53
  with huge.

## Measuring it again

```sh
python bench/main_job.py embedded nodes_32 nodes_400
```
