# The check crashed on a machine that had half drained

## How it showed

In seed 9101, two of a machine's three nodes left, and the third was still draining after 60 s. The check raised `NoSuchProcess`, so it dealt no more faults, did not record that drain, and flagged its own six clients as never finished.

Found by a run of the black-box check at a load of up to 270 on 32 cores.

## The cause

Its message listed the workers of all the machine's nodes, including those that had left.

## The fix

It lists those of the nodes that stayed. The drain is still a violation.

## The cost

None.

## The test

`test_a_drain_that_only_some_of_a_machines_nodes_finish_is_recorded` in `tests/checker/test_cluster.py`.
