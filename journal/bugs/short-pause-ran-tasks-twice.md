# A pause of 4 s ran tasks twice

## How it showed

Six tasks that each added 1 to a counter counted nine, and a Delta table got 5,000 rows for 4,000. Nothing had died, and no
error was shown.

Found by an independent tester of d757a03a.

## The cause

Every task with retries was taken to be safe to repeat. An attempt on a suspect or degraded node, or in a frozen worker, got a
backup after 2 s, and a result whose holders were suspect was computed again as early.

## The fix

[A task that may have started waits to be given up on](../one-attempt.md), unless it is declared `idempotent`. A node that answers is asked
to hand back what it has not started. Every repeat is counted, and the driver is warned.

## The cost

A silence that lasts costs a default job 15 s instead of 2 s, and a running task stays on a slow machine.

## The test

`test_a_short_pause_repeats_neither_a_running_task_nor_a_finished_one` in `tests/faults/test_superseded_attempts.py`, the staged
faults in `repeats.rs`, the oracle's `repeats`, and the check's `repeats_have_a_cause`.
