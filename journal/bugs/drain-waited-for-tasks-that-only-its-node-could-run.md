# A drain waited for tasks that only its own node could run

## How it showed

An actor on the only node with some resource had tasks queued for that resource. A drain ended the actor, and then failed because its
worker had "futures that other processes still need". No other process had a ref to them.

Found by an independent tester of the core.

## The cause

A worker whose program has ended waits for the tasks that it has submitted. These waited for a node with the resource, and the node's
restart waited for the worker.

The same goes for calls to that actor's own actors, if those wait for the resource in order to start or to restart.

## The fix

The worker [gives such tasks to the driver](../transferring-tasks.md), which submits them as its own.

It was first made to cancel them once the drain was out of time. That was undone, because it
[dropped work that had been accepted](drain-dropped-tasks-of-a-restarting-node.md), and a worker cannot know whether a node with
the resource is about to join.

## The cost

Such a task gets a new id. A drain still waits if another process has a ref to one of the tasks, or if it has stopped one in a worker
that had submitted something.

## The test

`tests/faults/test_drain_transfers.py`, and
`test_a_drain_waits_for_a_returned_task_that_only_its_node_could_run_until_another_node_can` for what must not change.
