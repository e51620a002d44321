# A finalizer deadlocked an executor

## How it showed

`Executor.submit` hung when a `__del__` submitted a call in the middle of it.

Found by the independent review of a92818d.

## The cause

It pickled and submitted under a lock.

## The fix

The executor has no lock. A future is listed before the executor is checked, so `shutdown` either sees it or has the
call refused. `shutdown` does not wait for a `submit` that it has itself interrupted.

## The cost

None.

## The test

`test_a_finalizer_may_use_an_executor_during_a_submit` in `tests/api/test_reentrancy.py`.
