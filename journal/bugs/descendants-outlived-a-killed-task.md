# A killed task's descendants ran on

## How it showed

After `cancel(force=True, recursive=True)` a grandchild ran to its end, and a child that was stuck in native code kept
its CPU for ever.

Found by the independent review of a92818d.

## The cause

The worker that knew the children was killed before it could cancel them. A task whose owner had died was only
interrupted, and its worker then waited for that task's own children.

## The fix

A node first has the worker cancel the task's children by force, and kills it when it has answered, or after 2 s. A task
whose owner has died is halted if it ignores its interrupt for 2 s. Its worker hands over and exits without waiting for
the children that no other process needs, so the same then happens to those.

## The cost

A forced recursive cancellation takes one more round trip on the node, and 2 s if the worker is frozen. `CancelChildren`
and `ChildrenCancelled` are new messages.

## The test

`test_the_descendants_of_a_killed_task_are_stopped` and
`test_a_forced_recursive_cancellation_reaches_the_calls_that_the_task_made`.
