# A recursive cancellation missed what a future's callback had submitted

## How it showed

A task submitted its child from `ref.future().add_done_callback`, and the child ran on after the task was cancelled.

Found by an independent tester of the fixes.

## The cause

Treadle's own thread for callbacks counted as one that an earlier task had left in the worker.

## The fix

A future notes which task adds each callback, as [thread pools do](cancel-missed-a-thread-pools-children.md).

## The cost

Each callback is wrapped in one more function.

## The test

`test_what_a_futures_callback_submits_is_a_child_of_the_task_that_added_it` in `tests/api/test_cancel.py`.
