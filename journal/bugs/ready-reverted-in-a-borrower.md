# A ready ref became pending again in a borrower

## How it showed

An actor saw `wait` report a ref as ready. When it was passed that ref again, `wait(timeout=0)` reported it as pending.

Found by the independent review of a92818d.

## The cause

A borrower forgets a record with its last ref. No hint travels with a failure, with a large value that the driver stands
in for, or with a ref inside a result.

## The fix

A process remembers which borrowed records were ready, in a bitmap, and `wait` counts them as ready. Hints also name the
ready records whose outcomes they leave out.

The bitmap first dropped its oldest entries, so that a ref still became pending after 140,000 scattered others. It now drops
only the records that no longer exist. Whenever it has doubled, from 32,768 entries on, it asks their owners which those are.

## The cost

The bitmap grows with the living objects that a process has ever borrowed, by at most 32 bytes for each. `Hints` has a new
field, which changes the encoding of arguments. `AskWhichAreGone` and `Gone` are new messages.

## The test

`test_a_ref_that_was_ready_is_still_ready_when_its_borrower_is_given_it_again`, and
`test_a_ref_is_still_ready_after_its_borrower_has_had_many_scattered_others`.
