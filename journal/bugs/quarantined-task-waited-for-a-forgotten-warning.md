# A task that was lost with a node never started again, because a sibling had forgotten its warning

## How it showed

Under random packet loss, with five nodes on each machine, a retried task was still held on its node 150 s after the network had healed.
Its arguments were never freed.

Found by the simulator, in seed 3000000157 at f5732a53, where [outboxes](../outboxes.md) had changed the timing.

## The cause

Before [work that may have killed a node](../quarantine.md) starts, its node warns the others of its machine, and waits for each that it takes to be healthy.
A sibling dropped the warnings of any node that it had given up on, answered or not. Two siblings had given up on this node, which could hear them both.

## The fix

An unanswered warning is kept until its sender is dead (`node/quarantine.rs`).

## The cost

A node may copy its irreplaceable stripes once for a sibling that has gone silent.

## The test

`a_warning_is_answered_although_its_sender_has_been_given_up_on` in `node/quarantine.rs`.
