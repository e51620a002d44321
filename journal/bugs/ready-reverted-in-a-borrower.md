# A ready ref became pending again in a borrower

## How it showed

An actor saw `wait` report a ref as ready. When it was passed that ref again, `wait(timeout=0)` reported it as pending.

## The cause

A borrower forgets a record with its last ref. No hint travels with a failure, with a large value that the driver stands
in for, or with a ref inside a result.

## The fix

A process remembers which borrowed records were ready, in a bitmap, and `wait` counts them as ready. Hints also name the
ready records whose outcomes they leave out.

One case is still open: a ref that comes with no hint, after the bitmap has dropped it. A borrower is not told when a
record is freed, so it could remember them all only by growing without bound. To ask the owner, `wait(timeout=0)` would
have to block. `ready_reverts_after_many_scattered_refs.py` among the known issues shows it.

## The cost

The bitmap takes up to 12 MiB in a process. It covers at least the last 65,536 records, and millions if their ids are
close together. `Hints` has a new field, which changes the encoding of arguments.

## The test

`test_a_ref_that_was_ready_is_still_ready_when_its_borrower_is_given_it_again`.
