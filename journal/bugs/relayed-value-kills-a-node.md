# A large value kills a small node that relays it

## How it showed

A node of 512 MiB was the only way round a partition between a reader and the holder of 700 MiB. The kernel killed it.

## The cause

A piece crossed the network in one frame, and a relay takes in a whole frame before it passes that on. Only the two ends
reserve memory. In a grid, a process's first large packet for a far node also went through a relay, with no credit at all.

## The fix

A frame that is larger than one grant of credit crosses a fallback path in fragments of 512 KiB, and is joined in shared
memory at the far end (`node/router/fallback/fragments.rs`). Any frame of 1 MiB or more avoids the grid's relays.

Cutting messages in the channels was rejected, because every large value would then be copied, on direct links too.

## The cost

The protocol has a new kind of frame. A relayed value of over 4 MiB is copied once more, on the receiving node's loop.

## The test

`test_a_small_node_relays_a_value_that_is_larger_than_its_memory` in `tests/faults/test_small_memory.py`, and the unit tests
in `fragments.rs`.
