# A blocked standard error stalled a driver

## How it showed

A driver whose standard error was a full pipe stopped answering at its first warning.

Found by the independent review of a92818d.

## The cause

It wrote warnings while it held the link's lock.

## The fix

Warnings are queued for a thread of their own. The process waits briefly for that thread when it leaves its job.

## The cost

While standard error is blocked, warnings beyond the first 1,024 are only counted.

## The test

`test_a_driver_whose_standard_error_is_blocked_goes_on_working` in `tests/api/test_reentrancy.py`.
