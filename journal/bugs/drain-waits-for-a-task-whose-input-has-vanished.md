# A drain waits for a task whose input's owner has vanished

## How it showed

In seed 3074002338 at 82fe0e6a, a node was killed, and another was drained 33 s later. That drain had not ended after 150 s.

Found by the simulator.

## The cause

A worker of the draining node owned tasks that were blocked, through their inputs, by a pending result of one of the dead node's workers.
That death had not been proved, so the tasks might still run, and their owner stayed for them.

## The fix

**Still open**, and none has been built. Nothing is lost, and the node leaves once the death is proved, as by a restart at the same address.
Ending such tasks would drop accepted work because of a silence. Handing them to the driver while they are unfinished would avoid that, but
only finished tasks can be handed over.

## The cost

None.

## The test

`a_drain_ends_although_a_task_of_one_of_its_workers_waits_for_an_input_whose_owner_has_vanished`, among the staged known issues.
