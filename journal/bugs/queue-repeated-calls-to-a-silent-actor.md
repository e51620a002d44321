# A `Queue` repeated its calls to a silent actor

## How it showed

A queue's actor was paused for over 15 s during a `get`. The reader then sent it about 330 copies of one call, until
Python's recursion limit stopped it. No item was lost.

Found by the developer who fixed Daft's retries.

## The cause

The calls that confirm or give back an item were repeated after any `ActorUnavailableError`, although a call to a silent
actor stays queued.

## The fix

They are not repeated. A call that really is interrupted has met a restart, after which the actor has no items to give
back.

## The cost

None.

## The test

`test_a_ticket_is_given_back_once_although_the_queue_is_out_of_reach` in `tests/libraries/test_queue_readers.py`.
