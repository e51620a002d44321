# An actor was killed for its CPUs or its memory

## How it showed

A healthy actor with `max_restarts=1` lost its state when its owner was paused for 22 s, although it had no GPU and no custom resource. It had
`memory=`, or was in a bundle of CPUs, and other work wanted that.

Found by a tester of placement groups.

## The cause

Any actor with a restart left could be evicted if it had something that is [not lent](../exclusive-resources.md), and that includes memory and bundles.

## The fix

A restart makes an actor expendable only if it has a GPU or a custom resource. Any actor is still expendable once its creator is superseded.

## The cost

Work that needs the memory, and a group that needs the bundle's CPUs, wait until the silence ends. Tasks can use those CPUs meanwhile.

## The test

`test_a_silence_ends_what_superseded_ancestors_have_left_and_costs_no_other_state_or_place`.
