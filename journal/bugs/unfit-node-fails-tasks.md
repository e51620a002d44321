# One unfit node failed tasks that other nodes could have run

## How it showed

One node of three could start no worker, and 72 of 100 tasks failed without ever running. One node's disk was full, and the
tasks of a job with a `working_dir` failed there for good.

Found by the independent review of a92818d.

## The cause

A worker that never started was reported as a crash, and a failure to write the job's code as the task's own exception. The
node failed tasks fastest, so it always looked idle and was sent more.

## The fix

Both are reported as `NodeUnfit`. The owner avoids that node and tries another without spending a retry. The failure counts
only if no other node could take the task, or the task has been handed back 64 times.

## The cost

The protocol gains `AttemptResult::NodeUnfit`.

## The test

The first three tests of `tests/faults/test_unfit_nodes.py`.
