# The retries of a dead node's tasks killed several more nodes at once

## How it showed

Four tasks that each killed their node ran on one node of six. Within a second all six were dead, and 35 of 60 saved objects that
could not be recomputed were lost. The same happened to pods that [a hungry job](hungry-job-killed-every-pod.md) had filled.

Found by the independent review of d757a03a.

## The cause

The owner gave each retry to an idle slot, and so to as many nodes as there were tasks. Both holders of an object then died before
either could be replaced.

## The fix

**[A later design](../quarantine.md) replaced this one.**

The tasks that were lost with one node form a scheduling class of their own (`owner/placement/quarantine.rs`). It is given one more
node every 5 s. After a death that was proved at once, the first node comes after 1 s, or 5 s for a task that has been lost before.
In the same test the nodes then died at 0.4, 1.7, 7.2, 12.7, 17.7 and 22.7 s, and nothing was lost.

Tying the tasks to one chosen node was rejected, since they would wait for good if actors held its CPUs. Running them one at a time was
rejected too, since tasks that wait for each other would never end. A rule that only delays can do neither.

## The cost

After a proved death, the lost tasks start a second later. They lose their preference for the nodes that hold their inputs, and the
tasks of a large node reach many small ones slowly. A deadly task still kills one node for each of its retries. The rule does not cover
the early second attempts that `idempotent` asks for, and each owner applies it by itself.

## The test

`tests/faults/test_deadly_tasks.py`, and the last tests in `owner/placement/tests.rs`.
