# Large values live in memory files, which are reused

## The problem

A value of 1 MiB or more goes in a memory file (`memfd`), so that readers map it and do not copy it. Putting and reading
a large object ran at 2,380 MiB/s. That left no margin over the target, which was Ray's rate: 2,119 MiB/s on another
machine of the same size.

In the profile, the kernel's work to supply and free the pages of a new file was three times the work of copying and
summing them. Ray writes into a store whose pages it has touched before. We could not, because a reader's view may
outlive its ref, its session and its node, and no message reports the end of that view.

## The options

There are three ways to fill a file. These are GiB/s to fill 256 MiB, as ranges of three runs on a shared 32-core
virtual machine. The benchmark below has all three.

| Threads | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| `pwrite` | 2.4-2.6 | 1.8-2.6 | 1.8-2.3 | 1.6-2.2 | 1.5-1.7 |
| **A mapping** | 1.3-1.4 | 2.4-2.5 | 2.9-4.4 | 2.7-3.4 | 3.9-4.3 |
| A mapping, populated first | 1.7 | 2.8-2.9 | 2.6-3.6 | 2.6-3.5 | 2.7-3.6 |

The other question is whether to reuse files. These are medians and ranges of three runs in turn, on an idle machine of
32 cores.

| Option | Put and read, MiB/s |
|---|---|
| A new file for each value | 2,380 (2,200-2,500) |
| **Reuse a file once the kernel says that nobody reads it** (fdbb4e3) | 4,040 (3,920-4,130) |

## The choice

`pwrite` is the fastest on one thread, and gains nothing from more. We write through a mapping. When one thread fills
the file, it populates the mapping first. Otherwise up to eight threads fill it, and each sums a block while that block
is in its cache. With checksums, that gave 2.3-3.6 GiB/s in two sets of five runs, and 1.9-2.4 in a third set. Unmapping
and closing such a file takes about 25 ms, so a view of 16 MiB or more is dropped on a thread of its own.

Each reader is given an open file description that holds a shared `flock`. The kernel releases that lock only with the
reader's last descriptor or mapping. So the writer may reuse the file exactly when it can lock it. A process keeps its
last two files of 16 to 512 MiB, for about a second. Every byte is still summed by the writer and by the reader.

The cost is up to 1 GiB for each process, for that second, which the store does not count.

## A reader maps a value once

A reader verified a value through one mapping, and then gave the task a second, private one, in which every page faulted again. That made a sum of
256 MiB take 33 ms and not 12. The first mapping is now private too, and `mremap` with `MREMAP_DONTUNMAP` moves its page table to the task's.

| In the `quick` profile | Before | Now |
|---|---|---|
| A worker's CPU ms to read and sum 256 MiB, on a very busy machine | 187, 193, 203 | 158, 149, 153 |
| Put and read, MiB/s: six runs in turn with b26e5de2, on a quiet machine | 2,740 (2,570-2,960) | 3,070 (2,690-3,250) |

Ray 2.61 had 2,310 (1,350-2,750) in twelve runs between those. **So that is 1.3 times Ray, and the aim of twice is missed.** The first two of the eight puts
fill new files, at 85 ms and not 13, and every reader still faults once for each 64 KiB as it verifies.

Huge pages would remove both. In a small C program, `MADV_COLLAPSE` gave a memory file of 256 MiB its pages in 21 ms against 180, a reader mapped it in 1.3 ms
against 28, and freeing it took 1 ms against 80. It was not built. Pages that a virtual machine's host had taken back cost 557 ms on one thread, and
120 on eight against 80 for small ones. And a reader that has huge pages turned off, [as workers do](out-of-core-sort.md), still took 25 ms.

## Wrong guesses

The first design assumed that a file could not be reused safely, since no message says that a view has ended. It
overlooked that the kernel knows.

## Measuring it again

```sh
cargo run --release -p treadle-net --example measure
python bench/micro.py large_put_and_read_mib
```
