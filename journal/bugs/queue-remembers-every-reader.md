# A `Queue` remembers every task that has read it

## How it showed

After 5,000 tasks had each taken one item, the queue's actor kept 1.9 MB about them, although their results had been dropped.

Found by an independent tester of the fixes.

## The cause

The queue notes which attempt at a task has asked first, and which has been given items, so that it can refuse another attempt. It is
never told that a task cannot run again, which may be hours after it has finished.

## The fix

The queue [asks each task's owner](../queue-ledgers.md) whether the task may run again, and forgets it once it cannot. A limit on the number
or the age of the notes would have let a late retry silently miss the items that are gone.

## The cost

One question a second to each owner that has a reader running, and fewer for tasks that are kept only for a rerun.

## The test

`test_a_queue_forgets_the_tasks_that_cannot_run_again` in `tests/libraries/test_queue_readers.py`.
