# A task that was only waiting for a queue could not be retried

## How it showed

A task waited in `get(timeout=600)` or `get_async()`, and its node was killed. Its retry raised `DuplicateAttemptError`.

Found by an independent tester of the fixes.

## The cause

The attempt counted as having found the queue empty from its first try, although it went on waiting.

## The fix

It counts so only from the try after which `Empty` is raised, or when `get_async` is cancelled.

## The cost

In a task, cancelling `get_async` waits for one more call to the queue's actor.

## The test

`test_a_reader_that_was_only_waiting_is_retried` and
`test_an_attempt_that_has_given_up_waiting_keeps_others_from_taking` in `tests/libraries/test_queue_readers.py`.
