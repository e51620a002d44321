# A task that was only waiting for a queue cannot be retried

## How it showed

A task waited in `get(timeout=600)` or `get_async()`, and its node was killed. Its retry raised `DuplicateAttemptError`.

Found by an independent tester of the fixes.

## The cause

The attempt counts as having found the queue empty from its first try, although it goes on waiting.

## The fix

This is still open. Counting it only when `Empty` was raised, or when `get_async` was cancelled, was tried and undone. It
lost items (`queue-reader-ended-while-its-thread-waited.md`) and made a timeout hang
(`wait-for-a-queue-never-timed-out.md`). Checking with the queue when the task ends has not been tried.

## The cost

Such a task must be submitted again. No item is lost.

## The test

`tests/known_issues/promise/idle_queue_reader_is_not_retried.py`.
