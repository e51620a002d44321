# Damage to the history's file aborted its node

## How it showed

Pages of the file were overwritten while the node ran. The node aborted at a later write, with its actors and its
copies.

Found by an independent tester of the operator's tools.

## The cause

The database checks a file only when it is opened, and panics on a bad page later. Every panic ends a node.

## The fix

A panic in that code is caught, and counts as a failed write. The file is then checked, deleted and written anew from
memory.

## The cost

The node's saved copy is out of date for five seconds.

## The test

`test_a_node_outlives_damage_to_the_history_file_that_it_has_open` in `tests/faults/test_job_history_faults.py`.
