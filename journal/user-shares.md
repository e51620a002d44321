# Users first, then jobs by priority, and ties by CPU time

## The problem

[A free slot went to the job that used the fewest CPUs](fair-shares.md), and among equals in rotation. So ten scripts got ten
shares. With more jobs than CPUs nearly every decision is a tie, so a job's share also grew with the length of its tasks, and
each task of a small graph waited for a turn of every other job. Beside twenty shuffles, a graph of 31 tasks of 10 ms took 8.5 s.

All figures are single runs on four cores of a machine that was busy with other work (load 40 to 140), unless they say otherwise.

### The roofline, derived afterwards from recorded figures

That graph is 0.31 CPU seconds, so it needs at least 0.08 s of four idle cores. Among 24 users its share is a sixth of a CPU, at which
it would take 1.9 s. Anything between those is a choice of how much to take from the others, and not a cost of the runtime.

## The options

| Option | Result |
|---|---|
| One flat weight for each job (not built) | Each of a user's ten new jobs would have a turn before the other user's second. |
| CPU time alone, as in fair queueing (not built) | A user who had filled the node with long tasks would then get no CPU at all until that was repaid. |
| CPUs in use, over the weight (not built) | A job that runs nothing always wins, so priorities of 3 and 1 would split two CPUs evenly. |
| **Whole CPUs short of the share, and then CPU time; for users, and then for their jobs** | Chosen. The graph took 1.05 s. |
| The same, and a job in credit goes before all others (184ca045, branch `shares-credit-first`) | The graph's median was 0.9 s, and its worst 6.2 s. Functions that had never run took 3.3 s. |
| The same, and a job in credit may exceed its share of slots (69ff04bb, branch `shares-credit-wide`) | The median was 0.44 s, and the worst 3.5 s. Each further slot needs a new worker, whose start probably spends the credit. |

## The choice

`node/executor/scheduler/shares.rs` has the rules. Extra slots needed rules too, because the kernel gives each as much of a core as a
regular slot. A model of such a kernel is in the unit tests, and found most of these.

| Step | Before | After |
|---|---|---|
| Time is charged as the kernel divides it, and a job at its limit moves from its extra slot to the free regular one. These two were tried together. | 0.80 of one CPU; 0.63 where 0.75 was due | 0.50; within 0.07 |
| Tasks go in batches of 4 ms while jobs take turns. Tasks of 0.5 ms against 400 ms, and the reverse. | 0.33, 0.69 | 0.43, 0.60 |
| A busy job competes even with nothing queued, and a user who is behind skips the extra slot's delay. Tasks with `max_retries=0` on one CPU. | 0.17 to 0.27 | 0.4 to 0.6, in the model |
| Very short tasks go at least four at a time. Small tasks' p90 and p99 on saturated cores. | 131, 210 ms | 100, 207 ms |

This is the share of one user's job beside another user's ten, for each pair of tasks of 20 and 400 ms.

| Cluster | Share |
|---|---|
| One node of one CPU | 0.49 to 0.53 |
| One node of four CPUs | 0.49 to 0.57 |
| Three nodes of four CPUs, with tasks that sleep | 0.47 to 0.53 |
| 4 to 24 nodes, while ten jobs' least sets of two nodes overlapped the lone job's | 0.18 to 0.42 |
| One node of four CPUs before this work, with tasks of 20 ms | 0.10 |

These are the median and the worst of 4 to 12 graphs, in seconds, on one node of four CPUs beside a flood of tiny tasks. In the last
two rows, the analysts paused for 1 s between graphs before, and for 3 or 4 s after. With 1 s they ask for more than their share of
the second row, and their graphs took 2.3 to 4.2 s.

| Beside | Plain, before | After | Nested, before | After |
|---|---|---|---|---|
| 6 shuffles of 200 ms tasks | 0.78, 1.29 | 0.56, 0.70 | 1.85, 1.99 | 0.61, 0.82 |
| 20 shuffles of 40 ms tasks | 8.5, 8.6 | 1.05, 1.17 | 8.6, 8.8 | 1.28, 1.76 |
| 6 shuffles of 2 s tasks | 1.4, 10.0 | 0.74, 2.3 | 30, of one graph | 0.89, 2.8 |

The worst of the last row is the first graph. The shuffles' own first calls then hold the extra slots that are open to unknown
functions, and nothing tells a first call that will be short from one that will be long.

A later trace of the second row, with one analyst, showed where its 0.8 to 1.2 s go. Its tasks ran back to back on one or two slots, and each task of 10 ms took about 22, since
extra slots share the same four cores. Each graph also had one gap of about 0.2 s, mostly for a new worker. With 24 users a share is a sixth of a CPU, so a graph of 0.31 CPU seconds already runs at twice its share.
One more slot for a user in credit whose tasks are known to be short (a8642d2d, branch `steady-one-more-slot`) gained nothing. In two runs in turn, the worst graph took 2.8 and 2.0 s against 1.3 and 2.4,
and beside six shuffles 1.3 and 1.4 against 1.6 and 1.2. Fresh functions lost most, probably since the shuffles of 40 ms tasks count as short too.

**The cost.** Each decision sorts the node's jobs. In the first row the shuffles ended 400 tasks against 441, while the analysts ran
35 graphs against 29. What a lone job pays was not measured.

## Small tasks on saturated one-core machines

On 100 real machines, beside the quarter night, their p99 was 560 ms before this work and 477 ms part of the way through it, against
a limit of 250. We sampled `/proc` on four of them. While a small task was late, eight or nine threads were runnable, and the daemon's
main thread ran for 6 to 10% of the time and waited for the core for 76 to 86%. So the queue is the kernel's.

Twelve spinning processes on each core of four local nodes give a similar tail: 428 ms before, and 207 ms now. With the main thread at a nice
value of -10, the p99 was 133 ms, and 238 ms against 681 in a later pair of runs on a busier machine. We have not adopted that. It needs
a privilege, the thread used from 1.1 to 2 times the CPU time, and only real machines can show what that costs a night.

## Wrong guesses

- We expected the shortest time slice (`sched_runtime`) to help the main thread. The p99 was 210 ms with it, and 207 without.
- We suspected the disk's threads, or the lock on the address space. No sample showed the main thread blocked on either.

## Measuring it again

```sh
python bench/user_shares.py --nodes 1 --cpus 4
python bench/user_shares.py --nodes 24 --cpus 1 --sleep --lengths 0.02 0.4
python bench/small_graphs.py --nodes 1 --seconds 30 --shuffles 20 --shuffle-task-ms 40 --pause 4
```
