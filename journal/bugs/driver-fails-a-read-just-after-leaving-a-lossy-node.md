# A remote driver fails a read just after it has left a lossy node

## How it showed

In storms 5030003849 and 5030007673 at a090b6d7, a driver had an error that is not final, 6 s after it had moved to a sound
node. The object had been saved a moment before.

Found by the simulator.

## The cause

A link counts as lossy for 8 s after the last sign of it, even across a move. A get under loss is timed from its start,
although it may have had nothing to read until now.

## The fix

Such a get fails only if loss has been seen since it last had nothing to read (`check_read_under_loss` in `owner/reads/get.rs`).

## The cost

While the loss goes on, the error for an object that has only just been saved comes with the next sign of loss, usually within 2 s.

## The test

The staged test `a_driver_that_has_left_a_lossy_link_reads_a_result_that_is_saved_soon_afterwards` in
`lossy_driver_links.rs`.
