# A task that had read a `Queue` could not be retried

## How it showed

A task with three retries took an item, and its worker crashed. The retry failed with `DuplicateAttemptError`.

Found by an independent tester of the fixes.

## The cause

The queue did not keep what it had handed out, so it [refused a retry](queue-gave-items-to-a-losing-attempt.md) that would have missed it.

## The fix

All attempts at a task [read one log](../queue-ledgers.md). After a crash or a give-up the retry is given the lost attempt's items, and after
an exception it reads on.

## The cost

The items stay in the object store for as long as their task may run again.

## The test

`test_a_retry_is_given_what_a_crashed_attempt_took_and_reads_on_after_an_exception` in `tests/libraries/test_queue_readers.py`.
