# A paused reader held up a queue's other readers

## How it showed

One consumer was paused in the middle of a get. Another's `get(timeout=1)` took 15 s, although the queue had items.

Found by a black-box test of the fixes to the queue.

## The cause

To put a dead reader's items back before later ones were taken, the queue waited for an answer about each open get, with no limit.

## The fix

It waits for no longer than the caller's timeout, and for at most 3 s in all for each open get.

## The cost

The items of a reader whose death takes longer to confirm come back after later ones.

## The test

`test_others_are_served_before_a_reader_that_is_paused_in_a_get_is_given_up_on`.
