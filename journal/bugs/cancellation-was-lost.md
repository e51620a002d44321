# A cancellation missed a task

## How it showed

A brief task that was cancelled by force ran on for ten minutes. Children that a task submitted just after its recursive
cancellation ran to their end.

Found by the independent review of a92818d.

## The cause

A node queued a cancelled task again when its worker handed it back or was killed. A worker cancelled only the children
that existed when the request arrived.
An owner also sent a speculative attempt that had been queued before the cancellation.

## The fix

`Executor::enqueue` ends a cancelled task, whichever way it came back. A task that has been cancelled recursively has
each later child cancelled as it is submitted.
A cancellation takes a speculative attempt off its queue.

## The cost

A task that catches a recursive cancellation cannot submit tasks to clean up. Pass `recursive=False` for that.

## The test

`test_cancelled_tasks_that_share_a_worker_all_end` and
`test_a_recursive_cancellation_reaches_the_children_that_are_submitted_after_it`.
`a_task_that_is_cancelled_while_its_speculative_attempt_is_queued_is_not_sent_again` is in `owner/tasks/tests.rs`.
