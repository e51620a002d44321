# Patience outlasted the timeouts of queues and pools of actors

## How it showed

With `patience=inf`, `Queue.put(item, timeout=40)` and `ActorPool.get_next(timeout=5)` returned only when a partition healed, after 71 s and 61 s.

Found by a tester.

## The cause

Those timeouts cover the wait for an item, for room or for a result. The reads around that wait had none, and relied on getting an error within 30 s.

## The fix

In a call that has a timeout, such a read raises a transient error once the timeout and 30 s have both passed (`_objects/timed_reads.py`). The call's own timeout would not do for the read: a slow
answer would then pass for an empty queue.

## The cost

In such a call, a fetch that takes over 30 s begins again, with twice the time.

## The test

`test_a_queues_timeout_holds_in_a_patient_job` in `tests/faults/test_patience.py`.
