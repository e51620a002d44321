# Each joiner had the stores verified again at full speed

## How it showed

When eight machines joined 73 busy ones within three seconds, those read 11 GB from files that held under 2. On 400 real machines, reading went on for 200 s after the joins.

Found by [waves on one machine](../stormy-night.md).

## The cause

Each pass is [paced only after its first 128 MiB](joining-node-made-every-disk-be-read-at-once.md), and every joiner began new passes. A joiner also asked only 64 nodes at a time,
and the next only when one had finished. Each of those then had its co-holders read again.

## The fix

Passes that follow each other within 5 s share the 128 MiB. A joiner asks the next node as soon as one has answered at all, and still watches only 64.

**The gain has not been measured.** The local run reads as much as before, since its 150 MB for each node is about one allowance. Larger stores did not fit on this machine.

## The cost

A busy cluster with small stores may take longer to list several joiners as alive. An idle node still verifies at full speed.

## The test

`passes_that_follow_each_other_share_one_allowance_of_unpaced_bytes` and `nodes_that_are_verifying_do_not_keep_the_others_from_being_asked`.
