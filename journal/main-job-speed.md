# Following the main job's bottleneck

Numbers are from a quiet 32-core machine (AMD EPYC, floor about 0.9 s) unless they say otherwise, as seconds for each run
in order. Commit 298da36 has each choice behind a knob; runs made with the knobs did not check their digests. The first
job on a fresh virtual machine takes two to three times as long as the next, because its host has yet to supply the
memory (see [store-memory.md](store-memory.md)).

## Where it stands

The baseline, bf8ea3d, and ff7172e were run in turn, three times each, with every answer checked (floor 0.66 to 0.83 s):

| | Baseline | ff7172e |
|---|---|---|
| Embedded | 3.28, 2.74, 3.36 | 1.80, 1.84, 1.86 |
| 32 nodes, first job after `treadle up` | 5.94 (a fresh machine), 2.75, 3.46 | 3.26, 2.50, 2.97 |
| 32 nodes, second job | 3.10, 2.77, 3.31 | 2.84, 2.51, 2.66 |

Three runs each, the first of them straight after `treadle up`. Those marked † are from 095a445, on another such machine.

| Setting | Median | Limit | Worst | Seconds |
|---|---|---|---|---|
| Embedded, x floor | 2.32 | 3 | 2.69 | 1.80, 1.95, 1.79 |
| Times faster than Ray, which took 124 s in one run | **69** | 100 | 64 | |
| 32 nodes, x floor | 3.64 | 4 | 4.06 | 2.85, 2.46, 2.50 |
| 400 nodes, x floor | 5.20 | 7 | 7.82 | 6.07, 4.55, 4.48 |
| `--barrier`, x plain † | 1.10 | 1.6 | 1.11 | 2.82, 2.85, 2.93 |
| `--form puts`, x plain † | 1.73 | 4 | 1.76 | 4.42, 4.58, 4.38 |
| 5,000 x 5,000, for each object, x 2,000 x 2,000 | 0.81 | 1.3 | 0.89 | 5.96, 5.60, 5.92 |
| Beside `neighbours.py` (p99 52 ms, none missed), x alone † | 1.04 | 1.3 | 1.05 | 2.79, 2.77, 2.63 |

The driver peaked at 184 MiB (198 on 400 nodes), and stores were idle again within 1.4 s.

`micro.py` meets each limit against one run of Ray on the same machine (`bench/results/micro.json`): 69, 53 and 108 x where 30 are
needed, and 1.9 x for the large object. The narrowest is `actor_round_trips`, at 10.6 x where 10 are needed, and 9.9 in the worst of three.

**After the tidying and the crossings** (3c96120 against 1a6f86f, in turn, on a machine whose floor was 0.84 to 1.0 s) the main job is where it was.
Round trips and many owners are 3 to 13% slower by their medians; that was noise, as the second table below shows.

| | 1a6f86f | 3c96120 |
|---|---|---|
| Embedded | 2.57, 2.13, 2.16 | 2.14, 2.12, 2.24 |
| 32 nodes, second job | 3.16, 3.10, 2.93 | 2.95, 2.86, 2.91 |
| 32 nodes, `--form puts` | 5.26, 5.36, 5.13 | 5.34, 5.08, 4.94 |
| 400 nodes, second job | 5.28, 4.77, 4.80 | 5.07, 4.85, 4.83 |
| Task round trips a second | 6,769, 8,328, 8,113 | 4,579, 7,323, 7,576 |
| Actor round trips a second | 8,164, 7,258, 9,252 | 6,545, 8,191, 7,893 |
| Tasks from many owners, thousands a second | 434, 509, 505 | 438, 455, 426 |

A third such machine ran 26b37a5 in turn with b79f088. Its host was busy during the first runs of both.

| Seconds | b79f088 | 26b37a5 | Ray, once |
|---|---|---|---|
| One node | 4.89, 3.10, 1.92 | 3.73, 2.08, 1.86 | 151, or 73 times the median |
| 32 nodes | 6.95, 4.29, 2.88 | 6.14, 3.01, 2.94 | |

The README's figures are from a fourth, at 39d607f. The job's first run on it, which is not in the table, took 5.9 s.

| | ba56482 | 39d607f | Ray, once |
|---|---|---|---|
| One node, s | 2.14, 2.18, 1.94 | 2.22, 1.93, 2.04 | 129, or **63** times the median |
| 32 nodes, s | 3.19, 3.24, 2.88 | 3.14, 2.97, 3.08 | |
| 32 nodes, `--form puts`, s | 5.14, 5.36, 4.99 | 5.20, 5.06, 4.86 | |
| Gets of a ready object, millions a second | 2.28, 2.37, 2.33 | 2.27, 2.06, 2.22 | |

The last row is the only one of `micro.py`'s whose three runs were all slower.

**Three runs were too few** for the round trips above. We suspected the pump's extra reads, and a map entry that is written for each packet between nodes, though
`micro.py` has one node. Thirty runs of each commit, in turn, on a machine that ran nothing else, show no loss. Nor do counts for all
processes together, on one core so that nobody spins: each is a long run less a short one, three times. The machine has no counter
of instructions, and the node does not start under Valgrind.

| Median (range) | 1a6f86f | b79f088 |
|---|---|---|
| Task round trips a second | 7,299 (5,081-8,816) | 7,648 (4,844-9,128) |
| Actor round trips a second | 8,207 (6,928-10,512) | 8,404 (5,268-9,607) |
| Tasks from many owners, thousands a second | 535 (481-584) | 540 (480-579) |
| System calls for a task's round trip | 19.0 (18.9-19.1) | 19.1 (19.1-19.2) |
| For an actor's | 19.1 (19.0-19.3) | 19.1 (18.8-19.3) |
| For a task of one of four owners | 0.21 (0.21-0.23) | 0.21 (0.20-0.23) |
| Context switches for a task's round trip | 7.4 (7.4-8.3) | 7.7 (7.6-8.3) |
| For an actor's | 8.0 (7.3-8.6) | 7.7 (7.4-9.1) |

The worst run of each case was the newer commit's. By their means, actors' round trips are 2.6% slower and the other two 1% faster;
one run of round trips differs from the next by 10 to 15%, so a loss of a few percent would not show.

**A hundred times Ray is missed.** Ray takes 160 times the floor on these machines, not the 230 to 310 that we began from, so a
hundredth of it is 1.24 s, or 1.6 times the job's own Python. That leaves half a second to start 32 workers, put 7.6 GiB into
fresh pages, and copy it four times and sum it twice. [hatch.md](hatch.md) has the last design that we tried, and what is left.

What the gains cost elsewhere: 0.4 MiB more for an idle node; up to 48 MiB of shared memory for a busy worker's link, until a second
after its last use; a fifth of the rate of gets of a ready object ([submitting.md](submitting.md)).

## The baseline, and the first round

Commit bf8ea3d is the baseline. It and 372f346 were run in turn, three times each, with every answer checked:

| | Baseline | 372f346 |
|---|---|---|
| Embedded | 3.44, 3.29, 3.26 | 2.69, 2.53, 2.40 |
| 32 nodes, first job after `treadle up` | 6.89 (a fresh machine), 3.20, 3.15 | 3.73, 3.29, 3.33 |
| 32 nodes, second job | 3.67, 3.30, 3.09 | 3.57, 3.18, 3.14 |
| The driver's peak, MiB | 182 | 182 |

So one node got a quarter faster, and **32 nodes got no faster at all**: what they gained is the other analysts' latency,
and surviving faults. Nor did they get slower for everything else that was added.

`bench/main_job.py` at 372f346, three runs each:

| Setting | Median | Limit | Worst | Seconds |
|---|---|---|---|---|
| Embedded, x floor | 2.98 | 3 | 3.10 | 2.75, 2.73, 2.69 |
| 32 nodes, x floor | **4.19** | 4 | 4.34 | 3.73, 3.48, 3.24 |
| 400 nodes, x floor | **7.28** | 7 | 10.9 | 10.7, 6.45, 6.51 |
| `--barrier`, x plain | 1.10 | 1.6 | 1.10 | 3.34, 3.46, 3.37 |
| `--form puts`, x plain | 1.84 | 4 | 2.10 | 5.69, 6.43, 6.19 |
| 5,000 x 5,000, for each object, x 2,000 x 2,000 | 0.84 | 1.3 | 0.92 | 6.53, 6.99, 6.44 |
| Beside `neighbours.py` (p99 77 ms, none missed), x alone | 1.06 | 1.3 | 1.08 | 3.53, 3.45, 3.37 |

Stores were idle again within 1.2 s. **Embedded is at its limit, not safely under it:** another machine of the same kind gave
3.3 s, or 3.4 x, and Ray took 145 s there, so we were 44 times as fast. At 400 nodes the job had taken 5.6 s at
about 298da36; we never found what made it slower, and machines differ by as much.

## 1. The driver

Just before the baseline it spent 3.4 s of CPU, most of it in Python's collector: see [object-refs.md](object-refs.md). It
now spends 0.9 s, most of it while the maps run.

## 2. Other analysts waited behind stripes

With a shuffle running, `neighbours.py` had a p99 of 243 ms. A one-CPU node had one thread, and a small message waited
for a round of every busy link three times at each node that it crossed.

| | p50, ms | p99, ms |
|---|---|---|
| One thread; a short task no longer waits 10 ms for an extra worker | 25.6 | 139 |
| **Payloads from 32 KiB on their own connection and thread** | 11.7 | 78 |
| The same, with all nodes in one session, so that the kernel treats them as one group | 9.4 | 79 |
| The same, asking the kernel for short time slices | 9.0 | 74 |

We had expected the kernel's scheduler to be the cause. It was our own queue, so the last two were dropped. The extra
thread costs the shuffle nothing that we can measure (3.5 to 3.9 s before, 3.4 to 4.0 after).

## 3. One node was slower than thirty-two

Embedded, the job took 3.6 s with only 61 core-seconds of work, so half the cores were idle. Our first guesses were wrong:
more threads in the node (3.3 to 3.5 s with 16), and sending a worker its next task early (no change). Sampling the kernel
stacks of blocked threads found it. Asking for a buffer's pages in one call holds the address space's lock; `malloc`
needs that lock exclusively to grow an arena; and so eight threads took turns.

Behind that stood the core loop, which looked up each of 4 million pieces itself. Now it looks a table's segments up once,
and the threads that write to workers pick the pieces out.

| Embedded | Seconds |
|---|---|
| **All of these** | 2.66, 2.76 |
| Pages asked for in one call, not touched | 3.41, 3.66, 3.65 |
| Each piece looked up in the core loop | 3.32, 2.97, 2.93 |
| No task sent ahead | 2.80, 2.90, 2.93 |
| 16 threads in the node, not 8 | 2.85, 3.02, 3.01 |
| Without telling `malloc` in workers to keep what it frees (so we do not) | 2.96, 2.79, 2.73 |

## 4. The socket

Embedded, the job was then about 60 core-seconds, of which 27 are its own Python. A third of all the time was in the two Unix
socket crossings, and an eighth in first touching pages. About 0.3 s went to starting workers and to the last large reducer.

We tried memory files for every large segment in place of the first crossing (commit a7403f3, on the shared Intel machine):
3.82, 2.35 and 2.43 s, against 2.51, 2.50 and 2.51. That is within the noise, and costs a descriptor for each segment.
Smaller socket buffers were no better. What did help is in [hatch.md](hatch.md).
