# Awaiting saved refs blocked the event loop

## How it showed

An async actor awaited 30 results whose node was paused. Its loop stood still until the pause ended, so its timeout did not fire, and it answered no call.

Found by a black-box test of the actors.

## The cause

The future of a ready ref was settled on the calling thread, by a `get` that has a second to fetch a saved value.

## The fix

Only a value or an error that the process has in memory is read on the calling thread. That holds for `ref.future()` too.

A black-box test of this fix found that `shutdown` could overtake the other thread's read. It now waits for the futures of refs that were ready, until 2 s pass in which none of them is settled.

## The cost

The future of a stored value is no longer done at the moment when it is made.

## The test

`tests/fixed_issues/awaiting_saved_refs_blocks_the_event_loop.py`.

In `tests/fixed_issues`: `future_of_a_ready_ref_fails_after_shutdown.py`.
