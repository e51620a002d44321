# A drain waited for tasks that only its own node could run

## How it showed

An actor on the only node with some resource had tasks queued for that resource. A drain ended the actor, and then failed because its
worker had "futures that other processes still need". No other process had a ref to them.

Found by an independent tester of the core.

## The cause

A worker whose program has ended waits for the tasks that it has submitted. These waited for a node with the resource, and the node's
restart waited for the worker.

## The fix

Once a drain is out of time, such a worker cancels the queued tasks that no remaining node could run, unless another process needs them.
That includes a task for another node of the same machine, which may have left first. A node that is only silent still counts as one that could run them.

## The cost

Those tasks never run, even if a suitable node joins later, and the drain's warning does not count them.

## The test

`test_a_drain_does_not_wait_for_an_ended_actors_tasks_that_only_its_node_could_run`, and
`test_a_drain_waits_for_a_returned_task_that_only_its_node_could_run_until_another_node_can` for what must not change.
