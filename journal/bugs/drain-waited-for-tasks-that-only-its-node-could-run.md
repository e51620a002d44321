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

**This bug is open.** The worker was made to cancel such tasks once the drain was out of time. That was undone, because it
[dropped work that had been accepted](drain-dropped-tasks-of-a-restarting-node.md), and a worker cannot know whether a node with
the resource is about to join. A fix must give the tasks another owner. The driver takes over only finished tasks, since an
unfinished one may have pending inputs, attempts in flight and actors to call, none of which it can inherit.

## The cost

None.

## The test

`tests/known_issues/hang/drain_waits_for_tasks_that_only_its_node_could_run.py`, which is expected to fail, and
`test_a_drain_waits_for_a_returned_task_that_only_its_node_could_run_until_another_node_can` for what must not change.
