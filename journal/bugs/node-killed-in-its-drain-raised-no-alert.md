# A node that was killed during its drain raised no alert

## How it showed

A draining node got SIGKILL before its copies had moved. No node counted it in `treadle_peers_lost_total`, so `TreadleNodeLost` did not fire.

Found by an independent tester of operations.

## The cause

The loss of a draining node was never counted, because one that has finished may be found dead before its goodbye arrives.

## The fix

A draining node that falls silent counts like any other. One that is found dead counts unless its goodbye follows within 15 s.

## The cost

That alert comes 15 s after the death. A node that finishes its drain counts as lost if its goodbye reaches nobody.

## The test

`a_draining_node_counts_as_lost_unless_it_says_that_it_has_finished`, in `crates/treadle-core/src/node/cluster/tests.rs`.
