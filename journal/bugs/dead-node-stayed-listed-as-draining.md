# A dead node stayed listed as draining

## How it showed

In a storm of the simulator, a node began to drain under packet loss and was then killed. An hour later it was still listed as
draining, and so never expired. Subscriptions to its workers leaked.

Found by the simulator.

## The cause

A node published another's silence only at the moment when it gave up. The announcement of the drain arrived after that, and
superseded the silence.

## The fix

A node that has been given up on is listed as silent again once nothing has been heard from it, or announced by it, for 15 s.

## The cost

A living node that gossip reaches, but that one observer cannot reach by any path, refutes that observer every 15 s.

## The test

`a_silent_node_is_listed_so_again_if_its_last_announcement_arrives_late` in `node/cluster/tests.rs`.
