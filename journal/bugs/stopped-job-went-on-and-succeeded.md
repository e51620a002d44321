# A job that had been stopped went on, and succeeded

## How it showed

A submitted job was stopped while its node was cut off for 8 s. Afterwards its driver raised `JobStoppedError`, the script ran its next
step, and the job was listed as succeeded. With no next step, it was listed as failed.

Found by an independent tester of operations.

## The cause

The driver was looking for another node, and heard of the stop there before gossip had reached the node that ran its command.

## The fix

A submitted job's driver tells that node of the stop, and raises only when the node has answered (`pass_stop_on_to_command`).

## The cost

There is a new greeting, `StoppedDriver`. If that node is paused, the driver's calls wait until the runner has ended it.
At first they waited only 15 s, and a tester of the fixes showed that the next step then ran after a longer pause.

## The test

`test_a_submitted_job_is_stopped_although_its_driver_hears_of_that_before_its_node`, in `tests/faults/test_job_history_faults.py`.
