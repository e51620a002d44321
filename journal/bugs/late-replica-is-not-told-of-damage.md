# A replica from an abandoned push was never told that its source was unreadable

## How it showed

In storm 5020034270, an object kept only one readable replica for over 30 s, although a node had room for another.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node gave up on a push, and sent the replica elsewhere. The first receiver stored it after all, and counted on the
sender's replica. The sender did not know of it. When the second receiver had died and the sender's disk had stalled,
nobody told the only node that could make a repair.

## The fix

The sender remembers the pushes that it has abandoned. If one is acknowledged, its receiver becomes a co-holder.

## The cost

None.

## The test

The staged test `a_node_that_stored_an_abandoned_push_replaces_the_senders_replica_when_that_cannot_be_read`.
