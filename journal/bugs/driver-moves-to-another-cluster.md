# A driver went over to another cluster during a short fault, and stayed there

## How it showed

Two clusters had the same key, and each had a node on the driver's machine. The driver's node died, and the others were out of
reach for 4 s. From then on its saved objects gave errors, and its tasks ran on the other cluster.

Found by an independent tester of the fixes.

## The cause

The fix for [a paused driver](paused-driver-cannot-find-restarted-nodes.md) took any newer local node with the key for one of
the driver's cluster.

## The fix

That fix was undone. Its successor has a node prove that it belongs to the driver's cluster.

## The cost

The paused driver's bug was open again until then.

## The test

`test_a_driver_does_not_move_to_another_cluster_on_its_machine_that_has_the_same_key` in `tests/faults/test_driver_failover.py`.
