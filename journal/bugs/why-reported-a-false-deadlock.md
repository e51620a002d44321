# `why` reported a deadlock that would have ended by itself

## How it showed

An actor waited for its own next call with a timeout, or for that call or another ref. `why` said "this is a deadlock".

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A worker named one ref that it waited for, and any cycle of such steps was called a deadlock.

## The fix

An operation notes whether it has a timeout or needs only some of its refs. A cycle through such a wait is described,
and is not called a deadlock.

## The cost

`PendingReason` has a new case.

## The test

`test_a_wait_that_can_end_in_another_way_is_no_deadlock`, in `tests/observability/test_why.py`.
