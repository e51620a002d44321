# Log: the speed of the main job

This log has the [main job](../main-job.md)'s times at each stage of its tuning, newest section last. The decisions
behind the gains are [object-refs](../object-refs.md), [bulk-connection](../bulk-connection.md),
[parallel-gather](../parallel-gather.md), [shared-memory-arena](../shared-memory-arena.md) and
[submission-queue](../submission-queue.md).

Unless they say otherwise, figures are seconds for each run in order, on a quiet 32-core machine (AMD EPYC) whose floor
is about 0.9 s. "One node" means a node that `init` starts with all the cores. The first job on a fresh virtual machine
takes two to three times as long as the next, because its host has yet to supply the memory
([store-memory](../store-memory.md)). A *limit* is our target for the median of three runs.

## The baseline, and the first round of tuning

Commit bf8ea3d is the baseline. It and 372f346 were run in turn, three times each, with every answer checked.

| | Baseline | 372f346 |
|---|---|---|
| One node | 3.44, 3.29, 3.26 | 2.69, 2.53, 2.40 |
| 32 nodes, first job after `treadle up` | 6.89 (a fresh machine), 3.20, 3.15 | 3.73, 3.29, 3.33 |
| 32 nodes, second job | 3.67, 3.30, 3.09 | 3.57, 3.18, 3.14 |
| The driver's peak, MiB | 182 | 182 |

So one node got a quarter faster, and **32 nodes got no faster at all**. What 32 nodes gained was lower latency for
other analysts, and surviving faults. They also got no slower for everything else that was added.

These are three runs of each setting of `bench/main_job.py`, at 372f346. "x plain" compares a setting with the plain
main job on the same nodes.

| Setting | Median | Limit | Worst | Seconds |
|---|---|---|---|---|
| One node, x floor | 2.98 | 3 | 3.10 | 2.75, 2.73, 2.69 |
| 32 nodes, x floor | **4.19** | 4 | 4.34 | 3.73, 3.48, 3.24 |
| 400 nodes, x floor | **7.28** | 7 | 10.9 | 10.7, 6.45, 6.51 |
| `--barrier`, x plain | 1.10 | 1.6 | 1.10 | 3.34, 3.46, 3.37 |
| `--form puts`, x plain | 1.84 | 4 | 2.10 | 5.69, 6.43, 6.19 |
| 5,000 x 5,000, for each object, x 2,000 x 2,000 | 0.84 | 1.3 | 0.92 | 6.53, 6.99, 6.44 |
| Beside `neighbours.py` (p99 77 ms, none missed), x alone | 1.06 | 1.3 | 1.08 | 3.53, 3.45, 3.37 |

The stores were empty again within 1.2 s. **One node was at its limit, and not safely under it.** Another machine of the
same kind gave 3.3 s, or 3.4 times its floor. Ray took 145 s there, so Treadle was 44 times as fast. On 400 nodes the
job had taken 5.6 s at about 298da36. We never found what made it slower, and machines differ by as much.

## The second round, at ff7172e

The baseline and ff7172e were run in turn, three times each, with every answer checked (floor 0.66 to 0.83 s):

| | Baseline | ff7172e |
|---|---|---|
| One node | 3.28, 2.74, 3.36 | 1.80, 1.84, 1.86 |
| 32 nodes, first job after `treadle up` | 5.94 (a fresh machine), 2.75, 3.46 | 3.26, 2.50, 2.97 |
| 32 nodes, second job | 3.10, 2.77, 3.31 | 2.84, 2.51, 2.66 |

Each setting below was run three times, the first time straight after `treadle up`. Those marked † are from 095a445, on
another such machine.

| Setting | Median | Limit | Worst | Seconds |
|---|---|---|---|---|
| One node, x floor | 2.32 | 3 | 2.69 | 1.80, 1.95, 1.79 |
| Times faster than Ray, which took 124 s in one run | **69** | 100 | 64 | |
| 32 nodes, x floor | 3.64 | 4 | 4.06 | 2.85, 2.46, 2.50 |
| 400 nodes, x floor | 5.20 | 7 | 7.82 | 6.07, 4.55, 4.48 |
| `--barrier`, x plain † | 1.10 | 1.6 | 1.11 | 2.82, 2.85, 2.93 |
| `--form puts`, x plain † | 1.73 | 4 | 1.76 | 4.42, 4.58, 4.38 |
| 5,000 x 5,000, for each object, x 2,000 x 2,000 | 0.81 | 1.3 | 0.89 | 5.96, 5.60, 5.92 |
| Beside `neighbours.py` (p99 52 ms, none missed), x alone † | 1.04 | 1.3 | 1.05 | 2.79, 2.77, 2.63 |

The driver peaked at 184 MiB (198 on 400 nodes), and the stores were empty again within 1.4 s.

**The target of a hundred times Ray's speed is missed.** Ray takes 160 times the floor on these machines, and not the
230 to 310 times that we began from. So a hundredth of Ray's time is 1.24 s, or 1.6 times the job's own Python. That
leaves half a second to start 32 workers, put 7.6 GiB into fresh pages, copy it four times and sum it twice.
[shared-memory-arena](../shared-memory-arena.md) has the last design that we tried.

The gains cost something elsewhere. An idle node takes 0.4 MiB more. A busy worker's link takes up to 48 MiB of shared
memory, until a second after its last use. Gets of a ready object are a fifth slower.

## After a reorganisation of the code, and relays

We ran 1a6f86f and 3c96120 in turn, on a machine whose floor was 0.84 to 1.0 s. The main job was unchanged. Round trips,
and tasks from many owners, were 3 to 13% slower by their medians.

| | 1a6f86f | 3c96120 |
|---|---|---|
| One node | 2.57, 2.13, 2.16 | 2.14, 2.12, 2.24 |
| 32 nodes, second job | 3.16, 3.10, 2.93 | 2.95, 2.86, 2.91 |
| 32 nodes, `--form puts` | 5.26, 5.36, 5.13 | 5.34, 5.08, 4.94 |
| 400 nodes, second job | 5.28, 4.77, 4.80 | 5.07, 4.85, 4.83 |
| Task round trips a second | 6,769, 8,328, 8,113 | 4,579, 7,323, 7,576 |
| Actor round trips a second | 8,164, 7,258, 9,252 | 6,545, 8,191, 7,893 |
| Tasks from many owners, thousands a second | 434, 509, 505 | 438, 455, 426 |

**Three runs were too few, and that loss was noise.** We suspected extra reads of a worker's socket, and a map entry
that is written for each packet between nodes, although `bench/micro.py` has only one node. Thirty runs of each commit
in turn, on a machine that ran nothing else, show no loss. Nor do counts of system calls and context switches. Those
counts are for all processes together, on one core so that nobody spins, and each is a long run less a short one,
measured three times. We could not count instructions, because the machine has no such counter and the node does not
start under Valgrind.

| Median (range) | 1a6f86f | b79f088 |
|---|---|---|
| Task round trips a second | 7,299 (5,081-8,816) | 7,648 (4,844-9,128) |
| Actor round trips a second | 8,207 (6,928-10,512) | 8,404 (5,268-9,607) |
| Tasks from many owners, thousands a second | 535 (481-584) | 540 (480-579) |
| System calls for a task's round trip | 19.0 (18.9-19.1) | 19.1 (19.1-19.2) |
| System calls for an actor's round trip | 19.1 (19.0-19.3) | 19.1 (18.8-19.3) |
| System calls for a task of one of four owners | 0.21 (0.21-0.23) | 0.21 (0.20-0.23) |
| Context switches for a task's round trip | 7.4 (7.4-8.3) | 7.7 (7.6-8.3) |
| Context switches for an actor's round trip | 8.0 (7.3-8.6) | 7.7 (7.4-9.1) |

The worst run of each case was the newer commit's. By their means, actors' round trips are 2.6% slower and the other two
1% faster; one run of round trips differs from the next by 10 to 15%, so a loss of a few percent would not show.

## Two more machines, each with one run of Ray

One machine ran 26b37a5 in turn with b79f088. Its host was busy during the first runs of both.

| Seconds | b79f088 | 26b37a5 | Ray, once |
|---|---|---|---|
| One node | 4.89, 3.10, 1.92 | 3.73, 2.08, 1.86 | 151, or 73 times the median |
| 32 nodes | 6.95, 4.29, 2.88 | 6.14, 3.01, 2.94 | |

The README's figures are from another machine, at 39d607f. The job's first run there, which is not in the table, took
5.9 s.

| | ba56482 | 39d607f | Ray, once |
|---|---|---|---|
| One node, s | 2.14, 2.18, 1.94 | 2.22, 1.93, 2.04 | 129, or **63** times the median |
| 32 nodes, s | 3.19, 3.24, 2.88 | 3.14, 2.97, 3.08 | |
| 32 nodes, `--form puts`, s | 5.14, 5.36, 4.99 | 5.20, 5.06, 4.86 | |
| Gets of a ready object, millions a second | 2.28, 2.37, 2.33 | 2.27, 2.06, 2.22 | |

The last row is the only one of `micro.py`'s whose three runs were all slower.

## Measuring it again

```sh
python bench/main_job.py
python bench/compare.py
```
