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

None yet, and none has been tried. The earlier fix stays, since its bug was worse: a lock was never given back. The owner would
have to remember the workers of a task's ended attempts, and those workers the attempts' children.

## The cost

None.

## The test

`tests/known_issues/promise/cancel_misses_children_of_a_parked_task.py` shows the bug.
