# `Pool.join` hung if a process had a late exit handler and a busy executor

## How it showed

A pool's process had a handler of negative priority, and a `ProcessPoolExecutor` whose last call took 24 s. `join` never returned.

Found by an independent tester of earlier fixes.

## The cause

The wait for the executor ended after 20 s, and the early handlers then closed its queues. So its child was never told to stop, and
the late handler waited for that child without limit.

## The fix

A process with a late handler waits without limit for its executors too, as a standard one does.

## The cost

An executor's call that never ends holds up such a `join` until `terminate`.

## The test

`test_a_late_handler_waits_for_an_executor_that_outlasts_the_limit` in `tests/libraries/test_multiprocessing_pool.py`.
