# A dropped actor whose last call awaited an input was not flushed

## How it showed

A writer with no hook was dropped with one more call, whose input never came. The job succeeded, the driver said that the files were flushed, and the file was empty.

Found by a black-box test of the actors.

## The cause

A worker that was asked to flush took "no call is running" for "the program is winding down", and answered at once.

## The fix

[A later design](../debts.md) has replaced this fix.

It leaves the flush to the program only if that really is winding down.

## The cost

None.

## The test

`tests/fixed_issues/dropped_actor_whose_call_awaits_an_input_is_not_flushed.py`.
