# A drain waits for a task whose input's owner has vanished

## How it showed

In seed 3074002338 at 82fe0e6a, a node was killed, and another was drained 33 s later. That drain had not ended after 150 s.

Found by the simulator.

## The cause

A worker of the draining node owned tasks that were blocked, through their inputs, by a pending result of one of the dead node's workers.
That death had not been proved, so the tasks might still run, and their owner stayed for them.

## The fix

The worker [gives such tasks to the driver](../transferring-tasks.md), which waits for the input in its place. Ending them would drop accepted work
because of a silence. If another process has a ref to one of them, the drain still waits, until `treadle forget` or a restart proves the death.

## The cost

Such a task gets a new id.

## The test

`a_drain_ends_although_a_task_of_one_of_its_workers_waits_for_an_input_whose_owner_has_vanished`, among the staged faults.
