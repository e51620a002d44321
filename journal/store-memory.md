# Buffers come from a pool of small pages

> [fresh-pages.md](fresh-pages.md) later changed how long a node keeps freed pages, from 2 s to 7 s.

## The problem

The [main job](main-job.md) stores 8 to 16 GB in buffers of 125 KB (stripes) and 4 MB (a task's whole output), and an
idle node may keep only 15 MiB. Copying into memory that has already been touched runs at 6 to 7 GiB/s on one core.
Copying into fresh memory runs at 0.4 to 3 GiB/s. So the cost of storing anything is the first touch of each page, and
not the copy.

## The options

All numbers are from a 32-core Firecracker guest (Linux 6.18, huge pages on request only) that others were using, with
load averages of 1 to 15. Each is a single run unless it is a range. Differences under a third are noise.

The table gives the GiB/s to fill, keep and free a GiB on each thread. Each cell has the rate after 10 s of rest, and
the rate straight afterwards. The pool of huge pages is the code before c12fee1.

| | 125 KB, 1 thread | 4 MiB, 1 thread | 125 KB, 8 threads | 4 MiB, 8 threads |
|---|---|---|---|---|
| `malloc` | 1.7, 1.7 | 1.7, 1.7 | 7.2, 7.5 | 7.5, 8.0 |
| A memory file for each | | 1.3, 1.1 | | 1.4, 2.0 (another run: 3.6, 3.9) |
| A pool of huge pages | 0.45, 6.3 | 0.40, 7.1 | 2.3, 29 | 2.6, 37 |
| **A pool of small pages, populated a buffer at a time** | 2.7, 7.0 | 2.3, 6.2 | 3.9, 27 | 12.6, 36 |

## The choice

We chose small pages (c12fee1). Huge pages would save about 0.15 core-seconds for each GiB where memory is always backed
by the host, and here they cost up to 1.9 more. On bare metal the choice should be measured again.

Small pages also made the pool simpler. A huge page stays resident for the sake of any live part of it, and the kernel
refills holes to make new huge pages. Preventing each of those had needed code.

The pool keeps a freed range for reuse for two seconds. That makes a worker's second task, or a job that follows
another, several times cheaper. Then a thread returns the pages to the kernel, and that thread exists only until it has.
No allocator helps with memory that the host has taken back, for which the only remedy is to touch less of it.

Values of 1 MiB or more go in [shared memory files](shared-memory-files.md) instead.

## Wrong guesses

We built the pool of huge pages first, sure that one fault for 2 MiB would beat 512. After a rest, it was three times
slower than `malloc`. This guest reports free blocks of 2 MiB to its host, which takes them back, so a fresh huge page
has to be faulted in again by the host. Small pages come first from fragments too small to have been reported. A small C
program, which is not in the repository, touched one GiB after another and showed both cases.

| GiB/s, one thread | The host still backs the memory | It does not |
|---|---|---|
| Small pages, a fault for each | 1.8-2.2 (the first 8 GiB) | 0.33-0.44 (the next 8) |
| Small pages, `MADV_POPULATE_WRITE` | 2.4-3.2 | not measured |
| Huge pages | 6.0-6.2 (just freed) | 0.46-0.51 |

Sixteen processes each touched a GiB, twice over. That took 0.9 and 2.1 s with populated small pages, 1.0 and 1.1 s with
a fault for each small page, and 2.7 and 4.2 s with huge pages.

## Measuring it again

This command repeats the first table, except for the row of huge pages:

```sh
cargo run --release -p treadle-net --example measure
```
