# Each change of a loss made every reader scan its inputs

## How it showed

The driver of a shuffle of 10,000 x 10,000 used its whole core as the last reruns after a wave ended.

Found by [waves on one machine](../stormy-night.md).

## The cause

Every reader is advanced at each tick in which a loss has changed. It looked through its inputs up to the first lost one, which lies further in as reruns end.
Four more loops were as bad. A reader looked at every pair of nodes that had missed. One that had been sent before looked for freed inputs. One that was blocked searched for
the input to name. And a patient `get` looked at all its objects for each one that became blocked.

## The fix

A list finds its unavailable records once for all its tasks. Misses are kept by node. Freed inputs are looked for only as a task is queued. A loss that is sat out does not advance a `get`.

## The cost

Four bytes for each unavailable record of a list. A rerun with a freed input fails only when its other inputs are back.

## The test

`a_reader_looks_only_at_the_inputs_that_are_unavailable_just_now`. No test counts the steps of the other four loops.
