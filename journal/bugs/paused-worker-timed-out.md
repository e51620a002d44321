# A short pause of a worker timed its task out

## How it showed

A task that needed 1 s, with `timeout=2`, failed for good when its worker was paused for 6 s.

Found by an independent tester of the core.

## The cause

The timeout ran on while the worker was stopped.

## The fix

When a worker is stopped by a signal or becomes suspect, its task's timeout is put off by 10 s, which is the longest pause
that must be harmless. That happens once, so that no task can put its timeout off for ever.

## The cost

Such a task is stopped up to 10 s late. A pause without a signal, as by a control group's freezer, is noticed only after 2 s.

## The test

`test_a_short_pause_of_its_worker_does_not_time_a_task_out`.
