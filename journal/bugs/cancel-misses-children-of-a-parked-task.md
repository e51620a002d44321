# A recursive cancellation misses the children of a parked task

## How it showed

A task submits a child, keeps no ref to it, and is parked because the owner of its input is paused. It is then cancelled with
`recursive=True`. When the pause ends, the child starts and has its effects.

Found by an independent tester of the fixes.

## The cause

A worker forgets an attempt's children when the attempt ends. Since [an earlier fix](ended-attempt-dropped-its-last-tasks.md), it
lets them run. A parked task has no attempt in flight, so its cancellation reaches no worker. From reading the code, the same holds
for the children of an attempt that has lost, or whose exception is retried.

## The fix

A worker remembers the pending children of an attempt that ends, and names itself in its report. The owner remembers such workers
until the task has finished, and a recursive cancellation goes to them too, even if it has crossed the report.

## The cost

There is one new message between owners. A worker keeps the ids of the children that its ended attempts have left.

## The test

`test_a_recursive_cancellation_reaches_the_children_of_an_attempt_that_has_ended` in `tests/api/test_cancel.py`.
