# A driver does not try a node that its own node had given up on

## How it showed

In storms 5071002392 at 172f098c and 5072002282 at 4f8b5c53, a driver's node stopped answering. Another node, which that one had given up on, could
have served the driver. The driver did not dial it, and had an error that is not final.

Found by the simulator.

## The cause

A lossy link often falls silent for a few seconds, and a driver must not cross a partition for that, away from what its job has stored. So for
the first 8 s of a silence it leaves out the nodes that have been given up on (`look_for_another_node` in `owner/session/mod.rs`).

## The fix

**Still open, and no fix was tried.** The driver cannot tell the two cases apart any sooner. Nothing is lost, and it moves after 8 s.

## The cost

None.

## The test

`a_driver_whose_node_is_paused_as_a_partition_ends_reads_from_the_other_side_five_seconds_later`, among the staged known issues.
