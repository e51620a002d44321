# A stopped driver exited before its SIGTERM came

## How it showed

After `treadle stop`, a submitted driver's `get` raised, and the driver exited without running its handler for SIGTERM. This happened in 39 of 48 runs on a machine with many processes.

Found by a fault test of a job's lives.

## The cause

The driver and its command's runner hear of the stop together, but the runner must first find the command's processes in `/proc`.

## The fix

The driver raises nothing until the runner has sent its signals.

## The cost

A stopped driver's calls raise some milliseconds later, or 3 s later if its runner is stuck.

## The test

`test_a_life_that_nothing_has_replaced_may_clear_up_when_it_is_stopped` in `tests/faults/test_replaced_lives.py`.
