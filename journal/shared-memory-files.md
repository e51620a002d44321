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

## Wrong guesses

The first design assumed that a file could not be reused safely, since no message says that a view has ended. It
overlooked that the kernel knows.

## Measuring it again

```sh
cargo run --release -p treadle-net --example measure
python bench/micro.py large_put_and_read_mib
```
