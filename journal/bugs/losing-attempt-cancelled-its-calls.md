# An attempt that had lost cancelled its calls to actors

## How it showed

A task ran twice because of a short pause. Each run debited one actor, and sent the credit to another without keeping the
ref. The accounts were debited twice and credited once, and no error was shown.

Found by an independent tester of the core.

## The cause

An attempt that is no longer wanted cancels the children that nobody has a ref to, and that included its calls. A running
call that was cancelled in this way went on to its end, but then cancelled its own children in turn.

## The fix

Only functions are cancelled in this way, and a call that runs to its end cancels nothing.

## The cost

All the calls of an attempt that has lost, or that a transient error has interrupted, now run.

## The test

`test_the_calls_of_an_attempt_that_has_lost_still_run`.
