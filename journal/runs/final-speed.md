# Log: the speed of 0.3.0 against b26e5de2

Release builds of b26e5de2 and c035fbc6 ran in turn, for three rounds, on a fresh virtual machine with 32 AMD EPYC cores and 128 GiB. Nothing else ran on it.
Every answer that a script checks was right. Cells are in the order of the rounds.

**Three of the runtime's limits of speed are met, and the rest are missed or were not measured.** The driver, `wait` and large machines gained most. The main job is as fast as before
on one node, and took a fifth less time on 32. Small tasks gained nothing, and may have lost.

**The host was busy.** The machine's CPUs waited for it for 194, 162 and 35 s in the old version's rounds, and for 135, 99 and 15 s in the new one's. That favours the new version,
so the third round is the fairest. The main job's floor was about 1.0 s, against 0.7 [on an earlier machine](shuffles-on-32-cores.md), so seconds cannot be compared with that log's.

## The limits

These are medians. A row with a link was measured earlier, with the `quick` profile, and not again.

| On one machine of 32 cores | b26e5de2 | Now | Limit | |
|---|---|---|---|---|
| The main job over its floor, embedded | 2.65 | 2.61 | 1.6 | Missed |
| On 32 nodes | 4.11 | 3.29 | 2.0 | Missed |
| On 400 nodes | | | 4 | Not measured |
| Times as fast as Ray rewritten by hand, embedded | 1.36 | 1.38 | 2.2 | Missed |
| On 32 nodes | 0.86 | 1.09 | 2 | Missed |
| The driver's CPU seconds for submitting 10,000 x 10,000 | 9.18 | 2.75 | 4 | **Met** for submitting. The whole job was not timed. |
| [Puts over the plain form](../shuffle-of-puts.md#old-against-new): four cores; 32 cores; 32 nodes | 12.7; 2.5; 1.9 | 2.1; 2.1; 2.3 | 1.4 | Missed |
| [Two nodes of 16 cores](../strands.md), times as fast: pieces; objects | 1; 1 | 4.4; 4.8 | 3 | **Met** |
| [PageRank](../short-shuffles.md), seconds: one node; 32 nodes | 11.4; 13.4 | 12.1; 12.2 | Half | Missed |
| Tasks a second; round trips | 1; 1 | 0.86; 0.68 | 1.6; 1.4 | Missed |
| Cases of `micro.py` whose median is over 5% worse, of twelve | | 7 | None | Missed |
| Large puts and their reads, over Ray's | 1.12 | 1.30 | 2 | Missed |
| [The `wait` loop](../waiting-one-at-a-time.md), over copying the list | 25 | 2.1 | 3 | **Met** |
| `tables.py` over its floor on 32 nodes: Arrow; Polars | 3.77; 3.53 | 3.06; 3.15 | 2.4; 2.6 | Missed |

The limits of [`Partitions`](../partitions.md) were not measured again either. These follow from [the figures of an earlier build](../../docs/performance.md#pipelines).

| With four nodes | Now | Limit | |
|---|---|---|---|
| The pipeline, times as fast as the best other distributed engine | 3.0 | 2.5 | **Met** |
| Its time over DuckDB's | 1.24, or 1.4 if DuckDB's files may be out of order | 1.2 | Missed |
| The sort, times as fast as the best other distributed engine | 1.8 | 3 | Missed |
| One key with half of the rows, over even keys (one run each) | 1.0 | 1.5 | **Met** |
| The peak of disk over Spark's: the pipeline; the sort | 1.1; 3.5 | 1.5 | Missed by the sort |

## The main job

Each round began with one job to warm the machine, which no median includes. Three embedded jobs followed, and then three on a new cluster of 32 nodes.
The floor here is the job's own Python alone, with no exchange of bytes.

| Seconds | Round | b26e5de2 | Its floors | Median ratio | c035fbc6 | Its floors | Median ratio |
|---|---|---|---|---|---|---|---|
| The warm-up | Each | 3.78, 2.99, 2.15 | 1.07, 1.05, 0.90 | | 2.41, 2.73, 2.23 | 1.01, 0.99, 0.84 | |
| Embedded | 1 | 2.76, 3.62, 2.95 | 1.06, 1.17, 1.07 | 2.76 | 2.48, 2.81, 2.84 | 1.12, 1.08, 1.04 | 2.61 |
| | 2 | 2.77, 2.81, 2.78 | 1.03, 1.06, 1.06 | 2.65 | 2.79, 2.84, 2.72 | 1.00, 1.00, 1.03 | 2.80 |
| | 3 | 2.09, 2.19, 2.61 | 0.79, 0.94, 0.96 | 2.63 | 2.16, 2.21, 2.20 | 0.84, 0.79, 0.88 | 2.56 |
| 32 nodes | 1 | 6.62, 4.52, 4.31 | 1.11, 1.05, 1.06 | 4.29 | 4.10, 3.42, 3.60 | 1.03, 1.06, 1.05 | 3.44 |
| | 2 | 4.63, 4.39, 4.63 | 1.03, 1.07, 1.13 | 4.11 | 3.97, 3.48, 3.46 | 1.11, 1.06, 1.05 | 3.29 |
| | 3 | 3.83, 3.25, 3.09 | 0.98, 0.93, 0.90 | 3.49 | 3.30, 2.82, 2.94 | 0.96, 0.89, 0.90 | 3.28 |

On 32 nodes the medians of all nine are 4.39 and 3.46 s, but in the third round the gain is only a tenth.
Ray 2.61, rewritten by hand, ran once in each of the new version's rounds, on a new cluster with only loopback. It took 4.05, 3.76 and 3.43 s.

## Everyday operations

| `micro.py`, a second | b26e5de2 | c035fbc6 | The medians' ratio |
|---|---|---|---|
| Cold starts | 1.67, 2.57, 2.23 | 1.43, 1.57, 1.86 | **0.70** |
| Round trips of tasks | 3,041, 4,961, 4,945 | 3,344, 2,692, 4,622 | **0.68** |
| Thousands of tasks from one driver | 164, 224, 248 | 185, 193, 210 | **0.86** |
| The same, from many owners | 262, 402, 461 | 353, 467, 402 | 1.00 |
| Hops of a chain | 3,538, 6,800, 6,854 | 3,764, 6,619, 5,277 | **0.78** |
| Round trips of an actor | 2,874, 6,322, 7,332 | 3,180, 6,001, 4,104 | **0.65** |
| Thousands of actor calls | 241, 333, 334 | 249, 341, 356 | 1.02 |
| Actors started | 486, 692, 666 | 507, 628, 686 | **0.94** |
| Thousands of small puts | 334, 215, 381 | 256, 332, 282 | **0.84** |
| Thousands of gets of a ready object | 1,286, 2,140, 2,273 | 2,133, 1,258, 2,161 | 1.00 |
| Thousands of waits, one at a time | 11.3, 15.5, 15.1 | 46.8, 61.3, 57.4 | 3.80 |
| MiB of large puts and their reads | 2,238, 2,823, 3,080 | 2,744, 3,268, 3,365 | 1.16 |

Ray's large puts ran at 2,139, 2,764 and 2,522 MiB a second.

Runs of one version differ by up to 2.6 times, and each of the worse medians lies within the old version's range, apart from that of cold starts.
So three runs cannot tell the others from noise. But **a cold start was slower in every round,** at 0.64 s against 0.45, and the third round's tasks, chains and round trips were all slower.
Nothing was profiled. [Four runs at e217457d](../profile-guided-wheel.md), on another machine, gave 5,004 round trips and 216,000 tasks a second.

## The driver, and tables

The old version has no `bench/submitting.py`, so it ran the new one's. Each round's tables ran on a new cluster of 32 nodes, Arrow first, with no warm-up.

| Seconds | b26e5de2 | Its floors | c035fbc6 | Its floors |
|---|---|---|---|---|
| The driver's CPU, submitting 10,000 x 10,000 | 9.20, 9.18, 7.96 | | 2.79, 2.75, 2.71 | |
| Arrow | 8.39, 7.48, 7.81 | 2.55, 1.98, 1.92 | 6.58, 7.41, 6.74 | 2.26, 2.34, 2.20 |
| Polars | 10.49, 10.64, 11.26 | 2.91, 3.40, 3.19 | 10.94, 10.95, 9.81 | 3.90, 2.99, 3.12 |

## What did not run

`bench/out_of_core/run.py` failed to start in all six rounds, since the machine had no `nft`. So this log has no figure for data that does not fit in memory.

## Measuring it again

```sh
make build PROFILE=release
python bench/shuffle.py
python bench/main_job.py embedded nodes_32
python bench/micro.py
python bench/peers.py ray-coarse
python bench/micro.py --runtime ray large_put_and_read_mib
python bench/submitting.py 10000
treadle up --nodes 32 --cpus 1
python bench/tables.py --address auto --frames arrow    # and polars
```
