# A drain killed a paused worker that owned a saved `put`

## How it showed

A task left a signal handler, which later made a `put` and gave it to an actor. The worker was paused, and its node was drained.
The drain succeeded, and the `put` gave a final `OwnerDiedError`.

Found by an independent tester of the fixes.

## The cause

The fix for [a frozen idle worker](drain-waits-for-a-frozen-idle-worker.md) took a worker that had announced no record to own
none. A record that the main thread makes between tasks is not announced until the next task.

## The fix

That fix was undone. A drain waits for every frozen worker that owns something.

## The cost

The frozen idle worker's bug was open again, until nodes came to know of every record in time.

## The test

`test_a_drain_waits_for_a_frozen_worker_that_made_a_put_between_its_tasks` in `tests/faults/test_drain_handover.py`.
