# Pinned tasks stranded an actor on a full node

## How it showed

An actor waited on a full node, with three tasks behind it that selected that node. When another node came free, the actor
stayed where it was.

Found by the independent review of a92818d.

## The cause

A recall named only resources. The node handed back the last tasks with those resources, which went straight back to the end
of its queue.

## The fix

A recall and its answer name the whole scheduling class, and the node indexes the tasks that have a strategy or a selector.

## The cost

`RecallQueuedTasks` and `QueuedTasksRecalled` gain a `Constraint`.

## The test

The first test of `tests/scheduling/test_many_classes.py`.
