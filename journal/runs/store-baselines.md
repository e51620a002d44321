# The new store and the new rules, timed on a quiet machine

Each comparison ran on a fresh virtual machine of 32 AMD EPYC cores and 128 GiB, with the two commits in turn. Figures are in the order of
their runs. Every answer was right.

## Out of core

`python bench/out_of_core/run.py 2KiB tall cached`, built with the `quick` profile. 73e0a631 has the product of 0.1.0. 8494904a has
[merged runs](../merged-runs.md) and the lazy refs, but not yet the one budget for memory. The host kept the third run of 0.1.0 waiting
for its cores, for 285 core-seconds.

| Case | Figure | 0.1.0 | 8494904a | The aim |
|---|---|---|---|---|
| 2,000 x 2,000 x 2 KiB | Seconds | 39.3, 32.9, 29.2 | 23.5, 26.6, 14.3 | |
| | Over the floor | | 1.94, 1.67, 1.09 | 1.4 |
| | Read, over the data | 2.45, 2.37, 2.47 | 0.87, 0.88, 0.87 | 1.15 |
| | The mean read, KiB | 125, 120, 126 | 483, 485, 486 | 256 |
| | The nodes' CPU, seconds | 157, 112, 124 | 50, 51, 41 | |
| 20,000 x 200 x 2 KiB | Seconds | 71.2, 72.0, 102.3 | 18.8, 19.7, 18.8 | |
| | Over the floor | | 1.17, 1.63, 1.51 | 1.4 |
| | Read, over the data | 3.03, 3.07, 2.88 | 1.17, 1.14, 1.17 | 1.15 |
| | The mean read, KiB | 10, 10, 10 | 409, 409, 409 | 256 |
| | Files at the peak | About 89,000 | 319 | |
| 4,000 x 4,000 x 64 bytes, spilled to the kernel's cache | Seconds | 33.2, 36.7, 29.5 | 6.4, 4.9, 5.6 | |
| | Over the same job unspilled | | 1.12, 1.15, 0.98 | 1.4 |

The floor itself is noisy: the disk's own time for three times the data ranged from 11.8 to 16.1 s, and the first job in memory from 6.3 to 12.1 s.
So the counts are settled, and the times over the floor are not. The nodes are not pinned to cores, and use two to three times their four CPUs.

## What the rules cost without faults

Release builds of d757a03a and of 92827788, which has the cures for lost data and wrong answers but not the new store. Seconds.

| | 0.1.0 | 92827788 |
|---|---|---|
| The main job, embedded | 5.36, 2.13, 1.99 | 1.99, 2.09, 1.91 |
| On 32 nodes: the first job | 5.16, 3.18, 3.04 | 3.09, 3.24, 2.80 |
| The second | 2.91, 2.61, 2.37 | 2.57, 2.57, 2.61 |
| `--form puts` | 4.81, 5.00, 4.17 | 4.52, 4.64, 4.48 |
| Arrow, 1,000 squared | 3.15, 3.07, 2.70 | 3.25, 2.96, 2.92 |
| pandas, 500 squared | 3.85, 3.92, 3.42 | 3.88, 3.71, 3.92 |

The first run of all paid for the machine's fresh memory. In `micro.py` each new median is inside the old range, or above it. The furthest
below the old median is that of task round trips, at 5,864 a second against 6,888.

## With the new store

Release builds of d757a03a and of ac44db1b, on another such machine, whose host kept each run waiting for 14 to 40 core-seconds.

| | 0.1.0 | ac44db1b |
|---|---|---|
| The main job, embedded, seconds | 2.34, 2.32, 2.30 | 2.31, 2.41, 2.97 |
| On 32 nodes: the first job | 5.73, 3.44, 3.92 | 3.35, 3.74, 3.50 |
| The second | 2.97, 2.94, 2.84 | 2.71, 3.10, 2.98 |
| Arrow, 1,000 squared | 3.42, 3.23, 3.08 | 3.12, 3.37, 3.26 |
| pandas, 500 squared | 4.19, 4.13, 4.79 | 4.39, 4.26, 4.04 |
| **Tasks from one driver,** thousands a second | 249, 246, 229 | 223, 169, 209 |
| **Hops of a chain** | 6.7, 6.4, 6.7 | 5.8, 4.0, 5.8 |
| **Waits, one at a time** | 15.2, 15.6, 15.3 | 13.2, 14.3, 14.3 |

The last three are slower beyond their ranges, and the other rates of `micro.py` overlap. They were not slower at 92827788. We suspect the `getcwd` that each `.remote()` now
makes, so that a task starts in its caller's folder, but have not measured that by itself.

At ac44db1b, `shuffle.py --size 10000 --reduces 200 --mean-bytes 10240` ran once, on four machines of 3.5 GiB under `bench/out_of_core/rig.py`. It was right, in 53.7 s,
and no worker was killed. Its 20.5 GB were pushed once. The disks wrote 38.3 GB and read 17.5 GB, in reads of 448 KiB.
