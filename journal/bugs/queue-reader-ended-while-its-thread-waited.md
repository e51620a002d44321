# A task that ended while its thread waited for a queue won with nothing

## How it showed

A task collected items for 6 s, on a thread that called `get(timeout=600)`. Its node was paused, and a second attempt took
40 items. The first woke, returned none and won.

Found by an independent tester of the fixes.

## The cause

An attempt that was waiting did not keep others from taking, although it could end without asking the queue again.

## The fix

An attempt that takes an item [is claimed at its owner](queue-gives-items-to-a-losing-attempts-child.md), so no other can win,
however it waits, and even if it never asks the queue.

At first, a `get` that might give up kept other attempts from taking. That left out a `get` with no timeout, and
[kept idle readers from being retried](idle-queue-reader-was-not-retried.md).

## The cost

None beyond that of the claim.

## The test

`test_an_attempt_that_has_no_items_does_not_win_against_one_that_has` in `tests/libraries/test_queue_readers.py`.
