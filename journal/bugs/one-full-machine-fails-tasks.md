# One full machine failed tasks although two had room

## How it showed

Beside a full machine of 24 nodes, tasks failed with `OutOfDiskError` while two machines were empty.

Found by the independent review of a92818d.

## The cause

A push gave up after eight refusals, and drew its targets by node, so all eight came from the full machine.

## The fix

After a refusal a push tries the machines in turn, beginning with the nodes that have refused least lately. It asks every
node, unless that takes over 5 s. It then still asks a node of each new machine, until eight machines have refused.

## The cost

In a cluster that is really full, each attempt may send its result to many nodes for 5 s before it fails.

## The test

`test_one_full_machine_with_many_nodes_fails_no_task_while_two_others_have_room` in `tests/faults/test_two_machines.py`.
