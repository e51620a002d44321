# A drain waited for ever for a frozen worker that owned nothing

## How it showed

An idle worker was stopped with SIGSTOP. `treadle drain` failed after 30 s, and said that other processes needed the
worker's futures, of which it had none.

Found by an independent tester of operations.

## The cause

A drain waited for every attached worker to exit by itself.

## The fix

Once a drain is out of time, it kills a worker that has been given up on, is idle and has never announced a record. Any
other frozen worker may own saved objects, which a pause must not destroy, so the drain still waits for it. The
command's error now names that possibility.

## The cost

The exit handlers of a worker that is killed in this way do not run.

## The test

`test_a_drain_ends_a_frozen_worker_that_owns_nothing_and_waits_for_one_that_may` in
`tests/faults/test_drain_handover.py`.
