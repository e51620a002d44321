# A drain waited for actors that nobody could reach

## How it showed

A task created actors that had each other's handles, or put a value with a handle inside. A drain ended the task at its timeout, and
then failed. The node stayed, and the actors kept their resources, until the job ended.

## The cause

A halted worker waited for every actor of its own whose handle was in another process or inside a value. A halted task drops no
ref, and a cycle of handles never runs out.

## The fix

The worker waits only for the actors that can be reached from outside itself and its own actors. For that, the report on a
constructor always names the worker that ran it.

## The cost

A constructor that has refs among its arguments costs one more exchange of messages. A cycle through the actors of two
draining workers is still not found, because each of the two sees only its own.

## The test

`test_a_drain_does_not_wait_for_actors_that_nothing_outside_its_ended_task_can_reach`.
