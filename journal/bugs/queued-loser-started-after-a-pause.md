# A superseded attempt that was queued started when its node woke

## How it showed

A node with 2 ms tasks was paused for 19 s. The job had finished elsewhere when it woke, and it then began two more of the job's
tasks, whose writes came after the job's last.

Found by a tester who had each task log its own effects.

## The cause

A worker that woke asked only about the attempt that it was running. If it was between tasks, the next ones raced with their cancellations.

## The fix

For 5 s after it wakes, a worker asks each function's owner whether the attempt still counts before it starts the function
(`_worker/waking.py`).

## The cost

One round trip for each task in those 5 s. A worker that the node starts after the pause does not ask, and nor does one that got no `SIGCONT`.

## The test

`test_an_attempt_that_was_queued_does_not_start_when_its_node_wakes` in `tests/faults/test_superseded_attempts.py`.
