# `Pool.join` hung if a process had an executor of its own

## How it showed

A pool's function used a `ProcessPoolExecutor`, or joblib's default backend. `join` never returned.

Found by an independent tester of the fixes.

## The cause

The last call of a process, which is new in this release, waited without limit for its children, before anything had
told them to stop.

## The fix

A process that has children which are not daemons first stops its executors, and then runs its handlers. It waits for
the executors, and then for other children, for at most 20 s each.

## The cost

In such a process a handler cannot submit to an executor.

## The test

`test_join_returns_although_a_process_has_a_child` in `tests/libraries/test_multiprocessing_pool.py`.
