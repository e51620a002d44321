# A task that ended while its thread waited for a queue won with nothing

## How it showed

A task collected items for 6 s, on a thread that called `get(timeout=600)`. Its node was paused, and a second attempt took
40 items. The first woke, returned none and won.

Found by an independent tester of the fixes.

## The cause

An attempt that was waiting did not keep others from taking, although it could end without asking the queue again.

## The fix

A `get` with a timeout and `get_async` again keep other attempts from taking from their first try on.

This is still open for a `get` without a timeout. The same rule there would stop every idle consumer from being retried,
so it was not applied. Checking with the queue when the task ends has not been tried.

## The cost

A task that has only waited in those two ways cannot be retried (`idle-queue-reader-was-not-retried.md`).

## The test

`test_an_attempt_that_may_stop_waiting_keeps_others_from_taking` in `tests/libraries/test_queue_readers.py`, and
`tests/known_issues/loss/queue_reader_ends_while_its_thread_waits.py` for what is open.
