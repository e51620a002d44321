# A drain dropped tasks whose node was only restarting

## How it showed

An actor had queued tasks for the only node with a GPU, which crashed and was back after 5 s. A drain of another node ended the actor
meanwhile. The tasks never ran, and nothing said so. Tasks that needed nothing were dropped too, if the remaining node had no CPUs.

Found by an independent tester of the fixes. A tester of the core showed that a finished task's children were dropped too.

## The cause

[The rule that drops stranded tasks](drain-waited-for-tasks-that-only-its-node-could-run.md) did not count dead nodes. And work was kept off a node with no CPUs
for as long as any node with CPUs was listed, even one that was draining.

## The fix

That rule was undone, since a drain that fails and says why is better than work that is accepted and never done. A draining node
keeps no work off the nodes that have no CPUs.

## The cost

The bug that the rule had fixed is open again.

## The test

`test_a_drain_keeps_an_ended_actors_tasks_for_a_node_that_is_restarting_or_has_no_cpus`.
