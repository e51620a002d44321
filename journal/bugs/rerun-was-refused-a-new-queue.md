# A rerun was refused a queue that was made for it

## How it showed

A deterministic task read a queue that a service made for each run. When its result was lost, the rerun was refused, so the loss
was final.

Found by an independent tester of the fixes.

## The cause

The owner refused every [claim](queue-gives-items-to-a-losing-attempts-child.md) of a rerun.

## The fix

It grants one if no other attempt at the task has asked that queue.

## The cost

The queue keeps about 200 bytes for each task that has asked it.

## The test

`test_a_rerun_takes_items_only_from_a_queue_that_its_task_has_not_asked`.
