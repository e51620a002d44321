# A paused driver failed work that had not started

## How it showed

A job had a `working_dir`, and its driver was paused for 25 s. A task with `max_retries=0` and a new actor went to a
node that lacked the code. Both failed for good with `RuntimeEnvSetupError`, although neither had run.

Found by an independent tester of the clients.

## The cause

The worker could not fetch the archive, and that error was treated as one that had escaped from the task's own code.
Such a task is parked only if it may be retried.

## The fix

The worker reports that the task has not started, and its owner then parks it whatever its retries.

## The cost

The protocol's `Interrupted` result has one more field.

## The test

`test_work_without_retries_waits_for_the_working_dir_of_a_paused_driver` in `tests/faults/test_transient_losses.py`.
