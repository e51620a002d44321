# A drain waited for ever for a frozen worker that owned nothing

## How it showed

An idle worker was stopped with SIGSTOP. `treadle drain` failed after 30 s, and said that other processes needed the
worker's futures, of which it had none.

Found by an independent tester of operations.

## The cause

A drain waited for every attached worker to exit by itself.

## The fix

None, except that the command's error now mentions paused workers. A drain that was out of time was made to kill a frozen
worker that was idle and had never announced a record. That was undone, because
[such a worker can own saved objects](drain-kills-a-paused-worker-that-owns-a-put.md). So can one that is busy, or is an actor.
A fix needs every worker's node to know of its first record before any other process does.

## The cost

None.

## The test

`tests/known_issues/hang/drain_waits_for_a_paused_worker.py`, which is expected to fail.
