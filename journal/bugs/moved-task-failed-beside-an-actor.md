# A task that had moved for memory failed beside an actor

## How it showed

A task was killed beside a competitor that ended 12 s later. It used to wait and succeed. Now it moved to a node with an idle slot and
a large actor, and failed there with `OutOfMemoryError`.

Found by two independent testers of the fixes.

## The cause

[An earlier fix](killed-task-waited-beside-an-idle-node.md) let such a task move, and nothing remembered that it had not been tried alone on its first node.

## The fix

The node hands the task back as `NoMemory`, and the owner remembers that node. If the task does not fit elsewhere, it is tied to
that node (`move_back`), and waits there as it used to.

## The cost

There is a new kind of attempt's result, and an owner keeps 8 more bytes for each task. A task that goes back is killed twice more than
if it had stayed, and tries no third node.

## The test

`test_a_killed_task_goes_back_if_it_does_not_fit_on_the_node_that_it_moved_to`, in `tests/scheduling/test_out_of_memory.py`.
