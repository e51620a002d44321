# A worker whose node had been paused called an object lost before it had searched for it

## How it showed

A worker's node was paused for 12 s and then cut off. The worker had an error that is not final 6 s later, although that very node had a replica.

Found by review of the simulator's failures.

## The cause

As [after a driver's move](unlisted-replica-was-not-sought.md), the owner did not list the replica, and its deadline passed before its node had
given up on the listed holders. A node does not count its own pause, but the deadline does.

## The fix

When a process has moved, or its node answers again, it searches for the records that are out of reach. From then on it searches as soon as
every listed holder of a record is suspect.

## The cost

One more round trip to every node in those cases.

## The test

`a_worker_whose_node_was_paused_and_is_then_isolated_finds_an_unlisted_replica_there`, among the staged faults.
