# A `Queue` remembers every task that has read it

## How it showed

After 5,000 tasks had each taken one item, the queue's actor kept 1.9 MB about them, although their results had been dropped.

Found by an independent tester of the fixes.

## The cause

The queue notes which attempt at a task has asked first, and which has been given items, so that it can refuse another attempt. It is
never told that a task cannot run again, which may be hours after it has finished.

## The fix

**This is open.** Nothing was built. A limit on the number or the age of the notes would let a late retry silently miss the items that are
gone, which is worse than the memory. The queue would have to ask each task's owner, or its heir, whether the task and all that it
started are gone for good.

## The cost

None.

## The test

`tests/known_issues/promise/queue_remembers_every_reader.py`, which is expected to fail.
