# A program that had failed did not exit

## How it showed

A script died of an uncaught exception while an `Executor`'s call asked for a resource that no node had. It hung at its
exit.

Found by an independent tester of the fixes.

## The cause

The wait for an executor's calls was skipped only after Ctrl-C.

## The fix

It is skipped after any uncaught exception.

## The cost

Such a program's unfinished calls are dropped, whereas the standard executors finish them.

## The test

`test_a_program_that_has_failed_does_not_wait_for_a_call_that_can_never_run` in `tests/libraries/test_executor.py`.
