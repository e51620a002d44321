# A driver went over to another cluster during a short fault, and stayed there

## How it showed

Two clusters had the same key, and each had a node on the driver's machine. The driver's node died, and the others were out of
reach for 4 s. From then on its saved objects gave errors, and its tasks ran on the other cluster.

Found by an independent tester of the fixes.

## The cause

The fix for [a paused driver](paused-driver-cannot-find-restarted-nodes.md) took any newer local node with the key for one of
the driver's cluster.

## The fix

That fix was undone. A driver dials only the nodes that it has heard of, and the address that it was given.

## The cost

The paused driver's bug is open again.

## The test

`test_a_driver_does_not_move_to_another_cluster_on_its_machine_that_has_the_same_key` in `tests/faults/test_driver_failover.py`.
