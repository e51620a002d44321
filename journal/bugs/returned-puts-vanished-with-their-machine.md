# Puts that had returned vanished with their machine

## How it showed

Producers lost power, and some of their returned puts never came out of the queue. In the other direction, a `get` that had raised took an item,
and a `put` that had raised added one, if the caller was then killed.

Found by black-box tests of the queue.

## The cause

A call returned or raised with its last message still unsent. Without that message the queue had to guess which it had done.

## The fix

A call has a further step, in which it has the queue presume that it has returned, and waits for the answer. The queue completes a presumed
call of a silent or dead caller, and undoes any other. A call that is cancelled in that step takes the presumption back before it raises.

If the queue goes out of reach in that step, it cannot tell a lost answer from a lost machine. A `put` then raises `AmbiguousPutError` and goes on,
since a withdrawal might come too late. A `get` is undone if its caller lives, and a note on its error says so.

## The cost

A `put` or `get` takes two round trips, not one. A cancellation in the second waits for the queue, for up to 30 s. A program that repeats
puts after a transient error must catch `AmbiguousPutError` too. Such a put may take a queue past its `maxsize`. A reader that falls silent
in the middle of a `get` holds up the others until it is given up on, so that they get its item in order.

## The test

`tests/libraries/test_queue_outcomes.py`, and `test_a_silent_producer_holds_readers_up_only_until_it_is_given_up_on_and_may_still_withdraw`.
