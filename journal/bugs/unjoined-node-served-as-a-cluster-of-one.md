# A node that had not joined yet served commands and drivers as a cluster of one

## How it showed

The first machine in a restarted node's `--join` was switched off. For a few seconds, `jobs --all` there said "No job has run", and
`treadle.nodes()` listed the node as alive. If the join then failed, the node exited with a ready `put` and the record of a job that
had succeeded.

Found by an independent tester of operations.

## The cause

A node must answer other joining nodes before it has joined, and it answered everyone else too.

## The fix

A driver's handshake, the dashboard's jobs and Prometheus's targets wait for the join. A command about the cluster first asks whether
the node has joined, and fails with a message if it has not within 8 s. `status` still answers, and says that the node is catching up.

## The cost

Such a command takes one more round trip, with the new request `AwaitJoin`. A driver cannot start at a node that needs over 10 s more
to join.

## The test

`tests/faults/test_joining_node.py`.
