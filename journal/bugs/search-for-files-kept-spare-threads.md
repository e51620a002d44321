# The search for a job's files kept a node's spare threads alive

## How it showed

After a stalled disk had come back, the node never returned to eight threads, in 32 runs of 32. Found by the tests, in a full run of CI.

## The cause

Each job's copies were searched every 500 ms on the blocking pool. That pool wakes its idle threads in turn, so each job kept four from reaching their 2 s of idleness.

## The fix

Each search has a short-lived thread of its own.

## The cost

Two thread starts a second for each job on a node.

## The test

`test_the_threads_that_waited_for_a_stalled_disk_leave_no_stacks_behind` in `tests/faults/test_faults.py`.
