# Unlike tasks, and actors, escaped the quarantine

## How it showed

Four tasks that each killed their node, and that differed in `memory=`, ran on one node of six. The other nodes died two and three at a time,
and 40 of 60 saved objects were lost. Four such actors with `max_restarts` killed four nodes in the same tenth of a second, and lost 32.

Found by a tester, by reading [the first fix](lost-tasks-killed-several-nodes-at-once.md).

## The cause

Each scheduling class had a quarantine of its own, and a class is one set of resources and labels. Restarted actors had none.

## The fix

**[A later design](../quarantine.md) replaced this one.**

An owner has one quarantine for all its classes (`owner/placement/quarantine.rs`), and an actor that is restarted because its node was lost
enters it too. A further loss empties the list of exposed nodes, since those have not met the new tasks. A class that no exposed node can serve
gets the next node, so that a long queue cannot starve it. A task leaves the quarantine when it succeeds, and an actor when it is restarted on
a node that lives. Before, a task's later reruns were slowed too.

## The cost

The actors of a lost node restart a second later after a proved death, and 5 s later for each further node that they need. They lose `SPREAD` and a soft affinity.
Two nodes that die together now share one pace. Different owners still do not know of each other's quarantines.

## The test

`tests/faults/test_deadly_tasks.py`, and the last test in `owner/placement/tests.rs`.
