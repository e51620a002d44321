# A large value kills a small node that relays it

## How it showed

A node of 512 MiB was the only way round a partition between a reader and the holder of 700 MiB. The kernel killed it.
It was also killed when a driver moved to it during a get or a put of that size, and when a remote driver sent a function of
that size through it.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A piece crossed the network in one frame, and a relay takes in a whole frame before it passes that on. Only the two ends
reserve memory. In a grid, a process's first large packet for a far node also went through a relay, with no credit at all.
After a move, the channels sent the unfinished transfer again through the new node, although nobody wanted it any more.

## The fix

A frame that is larger than one grant of credit crosses a fallback path in fragments of 512 KiB, and is joined in shared
memory at the far end (`node/router/fallback/fragments.rs`). Any frame of 1 MiB or more avoids the grid's relays.

A process's channel cuts a large function, or a large answer from the process's own memory, in the same way
(`protocol/portion.rs`), so its node holds no more than the channel's window. Cutting every message in the channels was
rejected, because every large value would then be copied, on direct links too.

When a driver makes a new link, it withdraws its puts, and its old node withdraws the answers to its reads.

## The cost

The protocol has a new kind of frame and of message. A relayed value or a function of over 4 MiB is copied once more, on the receiving node's loop.

## The test

`test_a_small_node_relays_a_value_that_is_larger_than_its_memory`,
`test_a_huge_transfer_does_not_follow_a_driver_that_moves_to_a_small_node` and
`test_a_small_node_passes_on_a_function_that_is_larger_than_its_memory` in `tests/faults/test_small_memory.py`, and the unit tests
in `fragments.rs`.
