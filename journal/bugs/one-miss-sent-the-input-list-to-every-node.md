# One miss had the input list sent to every node

## How it showed

After a wave on 144 nodes, 20 misses and a few false suspicions made a driver send 667 MiB of input lists. Once to each node is 36 MiB.

Found by [waves on one machine](../stormy-night.md).

## The cause

Any miss, and any record that had been out of reach for a moment, made all copies of the list stale. After a wave many stripes have one replica, so one late heartbeat is enough for either.

## The fix

The owner keeps what a long list said, and sends it to everyone again only if it names no good holder of a stripe that has one (`owner/tasks/state/list_copies.rs`).
The node that missed, and the next node of that task, get a list with every holder.

## The cost

The driver keeps one more copy of each list of 256 records or more. If a node cannot reach a holder that the owner can, its first reader may miss before it is told of a new one.

## The test

`a_list_is_sent_again_only_once_it_names_no_good_holder_of_a_stripe_that_has_one` and `a_miss_has_the_list_sent_only_to_its_node_and_to_the_next_node_of_its_task`.
