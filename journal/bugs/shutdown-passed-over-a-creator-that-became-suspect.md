# `shutdown` passed over a creator that became suspect while it was asked

## How it showed

An actor's creator was paused for 9 s as the driver dropped the actor's handle and called `shutdown`. That returned after 5 s, and
the actor was killed unflushed. With a pause of 5 s, `test_a_jobs_end_waits_out_a_short_pause` failed now and then.

Found by a developer who traced that failure.

## The cause

[The driver waits for a suspect creator](pause-at-shutdown-lost-a-file.md) only if it is suspect when a question is asked. A question
that was already out was sent straight to the node instead, which knew of no actor that was ending.

## The fix

A question goes straight to the node only once its creator has been given up on.

## The cost

None beyond that of the earlier fix.

## The test

`test_a_jobs_end_waits_out_a_short_pause` in `tests/objects/test_order_of_endings.py`, with a pause of 9 s.
