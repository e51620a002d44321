# A node that reaches only one other can be given up on

## How it showed

Seeds 9000021360, 9005501745 and 9005502937 at a92818d, and about 1 in 1,000 fresh seeds with a bridged partition. No
program saw an error in those runs.

## The cause

In the fresh seeds that were studied, the node found its only bridge 10 to 14 s after the partition began, which left too
little time to confirm a path. In a grid it tries few nodes outside its row and column.

## The fix

This is still open. One round of each search was made to try every relay that is heard. Seeds failed as often as before,
because the bridge is not among those, so the change was undone.

## The cost

None.

## The test

The staged test `a_node_of_a_large_cluster_that_reaches_only_one_other_is_not_given_up_on`, which is expected to fail.
