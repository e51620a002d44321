# A node that was paused logs a job that succeeded as failed

## How it showed

A driver's node was paused for 5 s. The driver moved, succeeded and exited. On waking, the old node logged that the job had crashed.
The history had the right outcome.

Found by an independent tester of the fixes.

## The cause

[A node logs nothing of a job whose driver has moved](old-node-logged-a-moved-job-as-lost.md), but this node sees the process's exit
before it can hear of the move. The gossip about a driver that has ended does not say how often it had moved.

## The fix

A node that has to presume a driver's end first asks the history's replicas, and logs nothing if another node has written a later
version of the record (`log_unless_driver_had_moved`). Word left on the old link would not have got past a full socket or a partition.

## The cost

The line about a crash comes a round trip later, or up to 4 s if a replica does not answer.

## The test

`test_a_node_that_wakes_after_its_driver_has_moved_and_exited_does_not_log_a_crash`, in `tests/faults/test_job_history_faults.py`.
