# After a short pause, a task with two retries ran thousands of times

## How it showed

A task held a lock file for 10 s, and raised or exited if it was taken. Its node was paused for 4 s. It ran 6,635 times.

Found by an independent tester of the core.

## The cause

A retryable failure beside another attempt was tried again at once, even with no retry left. The first attempt counts as a straggler
for the rest of its run, so each failure queued another attempt.

## The fix

An attempt that raises or crashes waits for the task's other attempt and spends no retry, as one whose exception is not retried
already did. Any other failure is tried again only while retries are left.

## The cost

If the speculative attempt fails and the first one's node stays silent, the retry comes when that node is given up on.

## The test

`a_speculative_attempt_that_fails_is_not_retried_beside_the_first` in `owner/tasks/tests.rs`.
