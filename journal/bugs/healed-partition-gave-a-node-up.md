# A healthy node was given up on at the moment that a partition healed

## How it showed

In seed 9000000437 a node gave up on a peer for a second, just after a bridged partition had healed.

Found by the simulator, once `peers_given_up_total` [counted the transfer monitor's verdicts](a-node-behind-a-slow-link-is-still-given-up-on.md).

## The cause

A test transfer had stalled on the direct link for 17 s. The monitor forgets such doubts while the failure detector finds the peer silent, but
here the detector had heard from the peer throughout, round the partition, although no fallback path was in use at this end. The first heartbeat
then made the link a failing one that had last been good 17 s before.

## The fix

A doubt during which no heartbeat was answered for 8 s is dropped at the next heartbeat. The monitor sees that for itself.

## The cost

A link that has lost every heartbeat for 8 s, and still stalls, is judged afresh.

## The test

`the_first_heartbeat_after_a_bypassed_partition_gives_up_on_nobody` in the transfer monitor.
