# A fixed pool of extra slots, so that CPUs are a limit between jobs too

## The problem

A running task is never preempted, so one job's hour-long tasks would shut out a colleague's millisecond one. The first
answer was to let any job with nothing running on a node start one task there anyway. That is one extra worker for each
job. Forty jobs of 3 s tasks were seen to run 61 at once on 8 CPUs, and six jobs in a 3 GB control group caused 27
out-of-memory kills where one job caused none. Idle workers had the same flaw: each job kept one for every CPU.

## The options

| Option | Long tasks at once on 8 CPUs | A short function behind hour-long tasks |
|---|---|---|
| A hard limit, as in Ray (not built) | 8 | waits an hour |
| One extra worker for each job, let in more slowly on a crowded node (the old rule) | 26 to 44 here, and growing with the jobs | 3 ms |
| A fixed pool of extra slots, first come, first served (not built) | 12 | waits an hour, once four long tasks have taken the pool |
| **A fixed pool, half of it closed to tasks that may be long** (45b4b38) | 10, or 11 if they were thought short | 3 ms |

The two that were not built fail one of the two requirements by construction. Stopping a long task with a signal would
free its CPU but not its memory, which is what was killing workers.

## The choice

The chosen rule rests on the owner's estimate of each function's run time, which every batch already carried.

- A function that has never run may be long, so it can have only the open half of the pool. Its first result
  reclassifies it.
- An estimate can be wrong for forty jobs at once, since they run the same script. So the last slot goes only to a very
  short function, and only if no function of the same name holds another extra slot.
- A task that is known to be long takes an extra slot only when no regular slot has changed hands for as long as it
  would take. While jobs are taking turns, extra workers would end nothing sooner.
- A task in an extra slot that has run for 100 ms takes the next regular slot that comes free, ahead of the queue.
- All jobs share the room for idle workers: one for each job, and one more for each CPU.

We measured a release build on four cores of a quiet machine, with three runs of the old and the new code in turn. The
tasks sleep.

| `bench/cpu_limit.py` | Old | New |
|---|---|---|
| Forty jobs of 3 s tasks on 8 CPUs: most at once in 15 s | 26, 26, 26 | 10, 10, 10 |
| The short function's p99 meanwhile, ms | 3.1, 7.2, 2.8 | 2.6, 2.2, 2.8 |
| Hour-long tasks of a function that had been short: most at once in 8 s | 44, 44, 44 | 11, 11, 11 |
| The short function's p99 meanwhile, ms | 2.5, 2.7, 2.2 | 2.8, 2.1, 2.1 |
| Six jobs of 400 MiB tasks on 4 CPUs: most at once | 9, 8, 9 | 6, 6, 6 |
| The node's and its workers' peak memory, MiB | 3,652, 3,248, 3,653 | 2,441, 2,441, 2,440 |

The last row stands in for the control group: the old peak is over 3 GB, and the new one is under it. We did not count
kills in a real group. One job alone would peak at about 1,650 MiB, so other jobs still add up to two tasks' memory.

Tasks that only sleep are now slower beside other jobs, which is the price of a real limit: the forty jobs ended in 42 s
against 21. Such tasks should ask for less than a CPU.

### What is left

- A function's first call cannot be known to be short. It waits its turn if long tasks hold the open half of the pool.
- Four differently named functions that all turn from very short to long fill a pool of four until one of them ends.
- A job's own tasks start in order, so its short function does not pass its own queued long tasks.
- A task that wakes from `get` does not wait for its CPU. While that overcommits the node, long tasks get fewer extra
  slots.

## Wrong guesses

A first version made every estimated task wait while regular slots were changing hands. A 50 ms function could then wait
for forty other jobs' turns. Its wait is now capped at 100 ms. The same version gave no extra slot to a job that had any
task running on the node, so a job with one long task lost its own short function behind other jobs' tasks.

## Measuring it again

```sh
python bench/cpu_limit.py --watch 15
python bench/cpu_limit.py --seconds 3600 --watch 8 --misjudged
python bench/cpu_limit.py --jobs 6 --cpus 4 --mib 400 --tasks 4 --seconds 1.5
```
