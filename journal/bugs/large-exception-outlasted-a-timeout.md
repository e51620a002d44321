# A large exception outlasted a timeout

## How it showed

A task had raised an exception of over 8 MiB, and the nodes that held it were paused. `get(ref, timeout=1)` and `why(ref)` blocked until those nodes
were given up on, and for as long as the pause lasted in a patient job.

Found by a review of the stored exceptions.

## The cause

Such an exception is an object of its own. It was read by a second `get`, which had no timeout.

## The fix

That read has what is left of the caller's timeout, and at least the second that any saved value has. `why` gives it 3 s.

A remote driver's `get` was left out for as long as it [started each fetch anew](polling-remote-driver-never-got-a-large-value.md), and with the timeout a polling loop on a slow link
never learned that the task had failed. Found by a black-box test of the waits.

## The cost

A `get` with a short timeout can raise `GetTimeoutError` for a task that has failed, as it can for a large value.

## The test

`tests/faults/test_timeouts_in_a_pause.py`, and `tests/fixed_issues/remote_driver_that_polls_never_gets_a_large_exception.py`.
`tests/fixed_issues/promise/remote_drivers_large_exception_outlasts_its_timeout.py` has the remote driver.
