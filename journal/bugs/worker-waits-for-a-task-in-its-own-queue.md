# A worker waited for ever for a task that was in its own queue

## How it showed

A finalizer or a signal handler ran in a worker between two tasks, submitted a task and waited for it. That task never
ran, and nor did any other that the node sent to the worker.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The node counted the worker as idle, and so gave it the task. A worker handed back only the tasks that were queued
behind another.

## The fix

A worker that has not started a queued function for 2 s, while it runs no task, hands its tasks back and is retired in
good order.

## The cost

Such a task is 2 s late. The protocol has a new message, `WorkerOccupied`.

## The test

`test_a_worker_may_wait_for_a_task_between_two_of_its_own`.
