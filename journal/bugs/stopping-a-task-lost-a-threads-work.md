# Stopping a task ended what an earlier task's thread had started

## How it showed

A task left a thread, which later submitted a task or created an actor and passed it on. An unrelated task in that worker
was cancelled by force or ran out of memory, and the thread's task or actor was lost.

Found by an independent tester of the fixes.

## The cause

A worker told its node of its dependents only when a function ended. And what any thread submitted counted as a child of
the running task, to be cancelled with it.

## The fix

A worker that has a leftover thread tells its node of each change at once. What such a thread submits belongs to the task
that left it.

## The cost

A worker with other threads lists them after each task. What a task submits through a thread that an earlier task
has started is not cancelled with it, and is not ranked as more deeply nested,
[unless the thread is a pool's](cancel-missed-a-thread-pools-children.md).

## The test

`test_a_forced_cancellation_spares_what_an_earlier_tasks_thread_has_started_meanwhile`.
