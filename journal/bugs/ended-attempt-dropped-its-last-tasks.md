# An attempt that had lost, or was parked, dropped the tasks that it submitted last

## How it showed

A task gave a lock back in a `finally` clause, and did not keep the ref. If a transient loss ended the attempt, or another attempt
had won, the lock was never given back. [A fix for calls](losing-attempt-cancelled-its-calls.md) left this so for functions.

Found by an independent tester of the core, by reading.

## The cause

Such an attempt cancelled those of its children that nobody had a ref to, since the next attempt would submit its own. But a
child may finish what its own attempt began.

## The fix

The end of an attempt cancels nothing, as was already so for an exception that is retried.

## The cost

The queued children of such an attempt now run, although their results are not wanted. Those that wait for the same source
run when it is back, and until then a drain of their owner's node waits for them.

## The test

`test_the_tasks_that_it_submits_as_it_ends_still_run` and `test_what_an_attempt_submits_as_a_transient_loss_ends_it_still_runs`.
