# A large spilled object was never repaired

> The steps [now go to the receiver's disk](../two-sound-copies.md).

## How it showed

A put of 300 MiB was spilled on a node of 1 GiB, of which an actor used 700 MiB. When its other holder died it got no new copy, and was lost with that node.

Found by a black-box test of the store.

## The cause

A repair loaded its whole stripe into memory, and was put off for as long as that did not fit.

## The fix

If spilling could not make that room, the stripe is sent in steps of 4 MiB (`node/replicator/steps.rs`). The receiver joins and verifies them.
The receiver then needed free memory for twice the stripe.

## The cost

The protocol has two more messages. Such a copy has only one step in flight.

## The test

`tests/faults/test_large_repairs.py`.
