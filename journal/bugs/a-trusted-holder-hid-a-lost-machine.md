# A trusted holder hid a lost machine

## How it showed

A machine with 46 of 63 nodes was switched off. `under_replicated_bytes` rose and fell to zero, a second machine was switched off, and an object was lost.

Found by the test suite, once, half an hour after [co-holders began to be taken on trust](../background-packets.md).

## The cause

We inferred it from the code. Survivors whose neighbours were mostly silent published no doubts, and went on trusting their co-holders for 15 s. The few that had noticed had finished their repairs by then.

## The fix

A doubt covers all the nodes of its machine, and is published if any neighbour answers. A holder that is being asked does not count as a safe copy. Nor does any trusted holder while three of the node's [wards](../witnesses.md) are silent.

## The cost

A node whose own network stalls reports its copies as unsafe meanwhile. If that lasts 12 s, it probes each co-holder once.

## The test

`test_the_loss_of_a_large_machine_does_not_hide_a_small_one_from_the_repairs`.
