# Listing left work slowed and failed ordinary jobs

## How it showed

Each call of an actor with a `Pool` of 16 took 19 ms of CPU, not 0.7, while anything on the machine started processes.
A cancelled `threading.Timer` counted as work, so a worker's crash failed its job, and results waited for the command's paused node.

Found by a black-box test of submitted jobs.

## The cause

Any new pid on the machine made the worker judge all its children again. A cancelled timer was listed before it had had the GIL to end.

## The fix

[A later design](../debts.md) has replaced this fix.

A worker judges its processes only when their family tree has changed. It joins a cancelled timer before it lists its threads.

## The cost

A timer that was cancelled while at work delays one result by up to 0.5 s. A process that passed for a pool's, and then changes its
program, is not judged again until the tree changes or the worker ends.

## The test

`tests/faults/test_receipts_for_processes.py`, and `tests/fixed_issues/cancelled_timer_fails_a_job_whose_worker_crashes.py`.
