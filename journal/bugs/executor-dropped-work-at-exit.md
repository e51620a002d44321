# An `Executor`'s calls were dropped when the program ended

## How it showed

A script submitted calls that write files, called `shutdown(wait=False)` and exited with status 0. The calls never ran.

Found by an independent tester of the clients.

## The cause

Nothing waited for them before the job was ended.

## The fix

A driver waits for every executor's futures when its main thread ends, and again after its other threads have. It does
not wait after Ctrl-C or another uncaught exception.

## The cost

A program whose call never ends does not exit by itself, as with the standard executors.

## The test

`test_a_program_does_not_exit_before_its_calls_and_their_callbacks_have_ended` in `tests/libraries/test_executor.py`.
