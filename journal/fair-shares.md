# The job that uses the fewest CPUs on a node goes first

> [extra-slots.md](extra-slots.md) later bounded the extra workers, and [node-sets.md](node-sets.md) divides a cluster
> that many jobs share. [user-shares.md](user-shares.md) replaced the order of the jobs.

## The problem

Forty analysts share one cluster, and one job's million tasks must not hold up a colleague's one. On Ray, beside a
shuffle of 1,000 x 1,000, 625 of 54,922 small tasks failed or were not back in 60 s, in one run. Treadle has no central
scheduler that could enforce shares, because [each owner places its own tasks](placement.md).

## The options

This entry was written afterwards. Only the last option was built (a431630), and the others have no measurements.

| Option | Why not |
|---|---|
| First come, first served, as in Dask | A short job waits behind everything that a long job has queued. |
| Shares across the whole cluster | They need a central scheduler, or agreement between nodes. |
| Preempt running tasks | A task may have side effects, and a stopped process still holds its memory. |
| **Each node shares its own slots between jobs** | Chosen. |

## The choice

Each node keeps a queue for each job. A free slot goes to the job that is using the fewest CPUs on that node, and among
equals to the one that has waited longest. Shares are between jobs and not between processes, so a job gains nothing by
submitting from many workers. There are no weights or priorities.

Within a job, the most deeply nested task goes first, and then the oldest. A task that is blocked in `get` gives up its
slot but keeps its process, so a tree of tasks must be walked depth first. `fib(22)` on one slot is 57,313 tasks, and it
peaked at 28 processes.

These are single runs on 32 nodes of a busy machine. The limit for small tasks is a p99 of 250 ms.

| Case | Result |
|---|---|
| Small tasks beside a flood of short tasks | p99 57 ms, and none of 12,057 missed |
| Small tasks beside hour-long tasks that hold every slot | p99 53 ms, and none of 11,893 missed |
| A second job beside a flood | 2.05 times slower than alone |

## Wrong guesses

- Since nothing is preempted, we let any job with nothing running on a node start one task there anyway. With forty
  jobs, that ran 61 tasks at once on 8 CPUs.
- We expected that sharing every node in time would do for many large jobs too. Forty jobs took 45 s that way, and 18 s
  on separate groups of the same machines.
- We first measured a job's share with tasks that sleep, which do not compete for a CPU (be20884).

## Measuring it again

```sh
python bench/storms/overload.py flood hog share
```
