# A node that reaches only one other can be given up on

## How it showed

Seeds 9000021360, 9005501745 and 9005502937 at a92818d, and about 1 in 1,000 fresh seeds with a bridged partition. No
program saw an error in those runs.

Found by the simulator.

## The cause

In a grid, a node tries few nodes outside its row and column. It found its only bridge 10 to 14 s after the partition
began, which left too little time to confirm a path, or not at all.

## The fix

A node that hears no node of another machine sends heartbeats to every member for 2 s, and repeats that every 10 s. It
keeps a direct link to the first three that answer, and the search for fallback paths then uses those
(`node/cluster/scout.rs`).

Heartbeats do not show which links carry TCP. So a node of a large cluster whose TCP is blocked to all nodes but one,
while its heartbeats pass, still has only its sample of 24 nodes to try.

## The cost

A node that is cut off sends about four datagrams to each member every 10 s.

## The test

The staged test `a_node_of_a_large_cluster_that_reaches_only_one_other_is_not_given_up_on`. Its nodes now exchange
heartbeats, as real nodes do. It fails with those alone.
