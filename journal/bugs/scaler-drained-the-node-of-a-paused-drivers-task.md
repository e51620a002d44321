# The scaler drained the node that a paused driver's task was tied to

## How it showed

The driver was paused for 30 s while its tied task waited for an input. The node was drained, and the task failed for good.

Found by a black-box test of the operator's tools.

## The cause

A node left out the whole backlog of a process that it had given up on, since that would place nothing on a new node.

## The fix

Work that names its nodes is still reported. It can start no machine.

## The cost

A paused driver keeps such a node.

## The test

`tests/fixed_issues/scaler_drains_the_node_of_a_paused_drivers_tied_task.py`.
