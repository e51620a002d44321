# A loss on another machine is not final until its node is restarted

## How it showed

The node with a result's only copy was killed, on another machine than the driver's. The error was still not final 45 s
later. It became final at once when the node was restarted.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A refused dial [proves a node's death](loopback-refusal-proves-too-much.md) only on the dialler's own loopback.
Elsewhere a firewall may refuse in the same way, so the node counts as silent.

## The fix

Nothing that the other machines can observe makes it safe to call this loss final. A killed process sends nothing itself. Its
kernel resets its connections and refuses new ones, and none of those packets is signed. A firewall that rejects the node's port
sends the same packets while the node lives and keeps its copies. The observers cannot tell the two runs apart, and in the
second a final error would be a lie, since a partition destroys nothing.

Only a holder of the key on that machine can testify, and the restarted node is such a witness. A process that did nothing but
watch the node would be another. It was not built, because it dies with its node when a container or a control group is killed.

[The promises](../../docs/promises.md) ask for an error within 30 s, which is given. They have always said that a dead node can
look like one behind a partition for up to an hour, unless it is restarted.

## The cost

None.

## The test

`test_a_node_that_refuses_connections_is_taken_for_dead_only_once_it_has_been_restarted` in `tests/faults/test_false_proofs.py`
makes both runs.
