# Starved nodes give up on each other

## How it showed

With ten nodes to a saturated core, [large runs](../runs/scale.md) gave up on nodes that had not failed. Ten nodes that
share 4% of one core, and read many objects, do it on one machine.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node is given up on 15 s after its last round trip, whatever else is heard from it. Between two nodes that each have
under 1% of a core, a round trip can take longer than that.

## The fix

It is not fixed. One node was starved in four ways, down to 0.2% of a core, while it read from five others, and nobody
was given up on. With ten starved nodes, every node that the logs name as given up on was itself starved. So the
observer's own slowness was not shown to be enough.

The limit cannot be stretched for a starved node. To that node, a peer whose messages are late and whose heartbeats
arrive looks the same as a peer whose TCP is dropped, and the waiters of that peer must be told within 30 s. Making a
round trip cheaper would move the threshold, and was not tried.

A heartbeat now counts as a round trip while [a transfer makes progress](a-node-behind-a-slow-link-was-given-up-on.md), and
that did not cure this case. On a busy machine the six nodes that were not starved gave up on the starved ones too, and
handshakes between starved nodes outlasted their 10 s. Such a node answers nobody for 15 s, which no observer can tell from
a pause, and a paused node must be given up on.

Counting answers to heartbeats that are over 5 s old did not cure it either. In that run some of the nodes that were given up on
had answered no heartbeat for 5 to 15 s, while others still answered heartbeats but no probe.

## The cost

Waiters may get an error that is not final, and a task on such a node may spend a retry. Nothing is deleted.

## The test

`tests/known_issues/promise/starved_nodes_give_up_on_living_nodes.py` is expected to fail, and does not always.
