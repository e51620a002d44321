# A task that was sent to a paused worker timed out without having started

## How it showed

An idle worker was stopped for 5 s. It was sent a task with `timeout=1` before it had become suspect, and the task failed
for good.

Found by an independent tester of the fixes.

## The cause

[The time for a pause](paused-worker-timed-out.md) was given only to a task that the worker already had when it was stopped.

## The fix

The node remembers the stop. A task that it sends to the worker in the next 10 s gets the same extra time, unless the worker
has been suspect and has recovered.

## The cost

After a very short stop, such a task can be stopped 10 s late although it was not paused itself.

## The test

`test_a_task_that_is_sent_to_a_worker_that_has_just_been_paused_does_not_time_out`.
