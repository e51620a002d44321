# A task that was only waiting for a queue cannot be retried

## How it showed

A task waited in `get(timeout=600)` or `get_async()`, and its node was killed. Its retry raised `DuplicateAttemptError`.

Found by an independent tester of the fixes.

## The cause

The attempt counts as having found the queue empty from its first try, although it goes on waiting.

## The fix

The queue no longer keeps track of who has found it empty. An attempt that takes an item
[is claimed at its owner](queue-gives-items-to-a-losing-attempts-child.md), so one that has found none cannot win against it.

Counting an attempt only when `Empty` was raised was tried first. It lost items
(`queue-reader-ended-while-its-thread-waited.md`) and made a timeout hang (`wait-for-a-queue-never-timed-out.md`).

## The cost

None beyond that of the claim.

## The test

`test_an_attempt_that_has_only_waited_can_be_retried` in `tests/libraries/test_queue_readers.py`. It replaces two tests that
demanded the refusal of such a retry.
