# Each pause doubled the threads that settle futures

## How it showed

An owner that settled [a million futures](a-million-futures-delayed-every-waiter.md) woke its other waiters 1.8 s late, and 8.2 s late in a later run.

Found by `bench/storms/waking.py`, with `--nodes 4 --in-owner --first-way 3`.

## The cause

We logged the collector's pauses beside the late wakings. While the futures were made, each late waking was one full collection, of up to 1.4 s. During the release there was no long collection,
but the process had 50 threads where it had had 9. The pool doubles when no callback has begun for 20 ms, which any pause of the process also brings about. No thread left while
there was a backlog, so a waiter had to win the GIL against them all, several times over.

## The fix

A thread leaves the pool after 64 callbacks in a row that did not get stuck, unless it is the latest to have done so. A pending future is also five objects, where it was seven.

Growing more slowly would have delayed the callbacks behind one that really blocks, and no limit of time tells that from a pause.

| The p99 of waking, in seconds, on four cores of a busy machine | Before | After, two runs |
|---|---|---|
| While the futures are made and held | 1.26 | 0.50, 0.45 |
| While they are released | 8.2 | 0.72, 0.61 |
| The release's own length | 20.8 | 12.0, 12.6 |

The first row is the gain from fewer objects, and the others from fewer threads.

## The cost

One more reading of the clock for each callback. Callbacks that block after a run of quick ones wait 20 ms for the pool to grow again. The future replaces a second private attribute, `_done_callbacks`.

## The test

`test_the_threads_that_were_started_for_stuck_callbacks_leave_during_a_backlog` in `tests/api/test_futures.py`.
