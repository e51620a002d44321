# Beyond 64 jobs, each new worker retired the one that was needed next

## How it showed

200 drivers ran 4,400 to 5,400 tiny tasks a second on four nodes, where 16 drivers ran 146,000 to 181,000. They started 32,002 workers.

Found by a stress test, and repeated with `bench/many_drivers.py` on four cores of a busy machine.

## The cause

Only 64 jobs could keep an idle worker on a node, and the least recently used was retired. Jobs take turns, so that one was next.

## The fix

Every job keeps one idle worker for a minute, unless memory is short.

| Design | Thousands of tasks a second: the first round; later rounds | Workers started |
|---|---|---|
| Only jobs with queued tasks are exempt from the limit (ca8057e9, branch `shares-keep-waiting-workers`) | 40; 43 to 47 | 3,221 |
| No limit, and batches of 4 ms while jobs take turns | 58, 70; 74 to 119 | 798 |
| The same with 16 drivers | 141, 161; 154 to 207 | 54, 61 |

The first round stays near 0.4 of the rate of 16 drivers, because each job starts a worker on every node for its 2,000 tasks.

## The cost

Hundreds of jobs keep hundreds of idle workers. If those do not fit in memory, they are still retired and started again.

## The test

`any_number_of_jobs_keep_a_worker` in `node/executor/idle_workers.rs`.
