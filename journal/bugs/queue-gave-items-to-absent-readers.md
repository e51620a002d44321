# `Queue` gave items to readers that had gone

## How it showed

Items vanished after a reader was killed, after a `get_async` timed out, and after the queue's node was paused for 20 s.

Found by the independent review of a92818d.

## The cause

A blocked `get` was a running call of the actor, which took the next item whether or not its caller was still waiting.

## The fix

A call that waits changes nothing. A reader then takes the item under a ticket, and confirms it, or gives it back if the
answer did not reach it. A blocked `put` waits in the same way.

## The cost

A `get` is two calls instead of one, of which the reader waits for the first. One that blocks is four. An item wakes all
the blocked readers, so they are no longer served in order.

## The test

`tests/libraries/test_queue_readers.py`.
