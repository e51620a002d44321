# A ready task goes before those that were submitted after it

## The problem

A sort of 100-byte records with `copies=1` should take half of Ray's time. It wrote and read 1.8 times its data, and its files
peaked at 1.7 times, where Ray's peaked at 1.0. Each merged result has a task that checks it. Queues were in the order in which
tasks became ready, so every check waited behind all the merges, and every result was spilled and read back.

### The roofline, derived afterwards from recorded figures

With files of 0.8 times its 4.2 GiB, the sort writes and reads 6.7 GiB in all. That takes this disk 3.5 to 4.8 s, at the
[1.4 to 1.9 GiB/s](runs/store-baselines.md) that it has on a quiet machine. The sort's 13.5 s is about three times that, so the four
cores bound it and not the disk. Its own CPU time was not measured apart.

## The choice

A task that becomes ready is put before the first younger task among the first 16 of its queue. A fully sorted queue (not built)
would cost a million tasks that become ready in random order a search and a move each.

## The figures

4.2 GiB, four nodes of one CPU, 4 GiB for all. A `quick` build on four cores of a machine at a load of 70 to 100, whose disk
others were using. That is too noisy to trust a ratio to better than a third.

| | Maps and reducers | Seconds | The nodes' CPU seconds | The files' peak over the data |
|---|---|---|---|---|
| Ray | 32; 48; 56; 64; 100; 150 | 37; 18.9, 24.4; 21.1; 42; 72; stopped at 120 | | 1.0 |
| In order of readiness | 100; 200; 400 | 17.9; 15.7, 17.4; 18.6 | 23 to 27 | 1.7 |
| **Older tasks first** | 64; 100; 200; 300; 400 | 15.4; 13.6; 14.9; 13.5, 19.5; 14.8 | 11 to 17 | 0.8 to 1.0 |
| And huge pages in all workers | 64; 100; 200 | 12.5; 12.5; 10.7 | 10 to 12 | |

Best against best, that is 1.4 times as fast as Ray, and so a miss.

## Huge pages

The workers then took 70% of the time, and over 40% of theirs went on faulting in and unmapping the sort's own arrays of 22 MB. NumPy
asks for huge pages for those. But the node's allocator turns huge pages off for its process, and workers inherited that, while
Ray's workers have them. We first left it so, because on these virtual machines [a fresh huge page is six times as slow](store-memory.md).
That was the wrong comparison: a store keeps its pages, while a worker frees an array's and gets the same ones back.

In bd1ef264 a worker lifted the ban when it first made an array of 4 MiB, so it had what any Python process has. **That was taken back,**
because it [made sparse arrays 500 times as large](bugs/huge-pages-bloated-sparse-arrays.md). The ban stays.
Keeping freed arrays for the next task was not built, since this job has no memory to spare.

These ran in turn on four cores of a machine at a load of 60 to 80, each after 4 s of rest, in a release build.

| | Banned | Allowed |
|---|---|---|
| A sort of 1.9 GiB (`--scale 0.25 --size 90`), seconds | 5.1, 5.3, 5.5 | 4.0, 4.2, 4.5 |
| Its CPU seconds, with the start and the check | 22.7, 23.0, 24.2 | 18.5, 18.9, 20.2 |
| 64 tasks that each fill an array of 64 MiB, seconds | 1.17, 1.17 | 0.35, 0.40 |
| 16 tasks, 500 MiB | 1.6, 1.9 | 0.8, 1.5 |
| 400 tasks, 8 MiB | 0.16, 0.20 | 0.18, 0.21 |
| **The cost:** one task on each core, 500 MiB, so that every page is fresh | 0.8, 1.0 | 1.3, 2.0 |

At a load of 120, with huge pages, that sort took 4.7, 4.7 and 4.4 s, and Ray's one run with `--size 32` took 7.3. That is 1.6 times, and still a miss.

## Measuring it again

```sh
python bench/out_of_core/run.py sort --no-floor --scale 0.55 --size 200
python bench/out_of_core/run.py sort --no-floor --scale 0.55 --size 48 --runtime ray
```
