# A task with no retry is slow to end on a node that cannot send large packets

## How it showed

In storm 5030003594 at a090b6d7, nothing happened for over 30 s. A task with `max_retries=0` had ended on a node of 16 that
dropped large packets, and its result had yet to be saved.

Found by the simulator.

## The cause

A commit makes do with one copy only when every other node has been given up on. Heartbeats pass, so a peer is found to be
out of reach only when a transfer to it is tried. The node tries a few at a time, and those of its own machine last.

## The fix

A node that finds its own transfers failing tests its links to 24 peers at once, and doubles that sample each time that as many links have failed.
So all its peers are given up on within seconds of each other, and a large cluster is dialled whole only if most of it is out of reach.

To commit on one sample's evidence would save one copy although a second node might have been reached, which the promises do not allow.

## The cost

Such a node sends 24 more test transfers of 128 KiB, or up to twice as many as it has failing links. Its results are saved with one copy sooner,
about 20 s into the fault.

## The test

The staged test `a_task_with_no_retry_ends_in_time_although_its_node_cannot_push_the_result_to_any_of_many_peers`, and the one for
`very_many_peers`, which has up to 60.
