# One kill of a node's workers spent two attempts

## How it showed

All of a node's workers were killed within a few milliseconds. A task with `max_retries=1` failed after one start, in about
half of the tries.

Found by the black-box check, with seed 3105, and traced by the independent tester who ran it.

## The cause

The retry was sent to an idle worker that was dying. A worker's only task counted as started, although the last word that
the worker had left in shared memory named an earlier task.

## The fix

Such a task is queued again, if it may be retried at all. A worker that has never begun a task is still blamed on its first,
so that a task cannot go round for ever if every new worker dies.

## The cost

None.

## The test

`a_task_spends_no_retry_on_a_worker_that_died_before_it_began_that_task`, in the executor's tests.
