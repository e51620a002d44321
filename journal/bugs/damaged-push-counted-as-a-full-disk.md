# A put failed for lack of room although no disk was full

## How it showed

In storm seed 5012002620 a put failed for good with the error for a full store.

Found by the simulator.

## The cause

The only other machine had received the replica damaged, and had then fallen silent. Any refusal counted as a full machine.

## The fix

A node that has only received a replica damaged is forgotten once it is given up on, so the commit goes on as it does for
any silent machine.

## The cost

None.

## The test

The staged test `a_node_that_receives_a_replica_damaged_and_then_falls_silent_is_not_taken_to_be_full`.
