# The scaler removed a node that a waiting task was tied to

## How it showed

A task with hard node affinity waited for its input for longer than `--shrink-after`. Its node was drained, and it raised `TaskUnschedulableError`.

Found by a tester.

## The cause

Only its owner knows of a task that waits for inputs, and owners reported only work that a new node could take.

## The fix

An owner also reports each tie, as work that needs no resources and selects that node by its id. That keeps the node, and starts no other.

## The cost

A test of the options at each submission, and four look-ups a second for each tied task while it waits. Neither was measured.
A node whose id a program has only noted, for a task that it has yet to submit, can still be removed.

## The test

`test_a_node_stays_while_a_task_that_is_tied_to_it_waits_for_its_input`
