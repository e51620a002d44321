# What tasks had left behind was destroyed in silence

## How it showed

A task started an upload in the background, and [it was killed with the worker](child-outlives-its-worker.md). Another wrote a result in its copy
of the `working_dir`, which was deleted. Nothing said so, and a submitted job succeeded.

Found by an independent tester of the release.

## The cause

The zygote killed the processes and removed the copies, and it knows neither a worker's job nor a way to its driver.

## The fix

The zygote names to the node what it kills. The node removes a job's copies when the job and its last worker there have ended, and looks for written files first.
It logs both under the job, and tells a driver that is still there. A driver's own node writes to the driver's standard error. The node of a submitted
command asks all the others before it records the outcome, so a written file fails the job. [So does a killed process](job-succeeded-although-its-upload-was-killed.md), unless it is a pool's.

The first version named `multiprocessing`'s resource tracker for every task that had used `spawn`. A moment's grace would let such helpers exit by
themselves, but the child of a task that has timed out would then go on writing beside its retry. So a helper with no children is not named.

At first a driver on a shared cluster was not told of what went with its job, since it has left by the time that its workers are killed. That is the
commonest case, and a line in a log is little better than silence. A question to every node at every exit had looked too dear, but it runs beside the wait
for the history's second copy. So the answer to a driver's last report now carries the warnings. A node that leaves takes its log with it, so it first
gives its losses to the history's replicas.

A submitted job [also hears of files on a node that crashes](files-on-a-crashed-node-do-not-fail-their-job.md). For any other driver, those reach at most that node's log.

## The cost

On four nodes of a busy machine, the median `shutdown()` took 12.7 to 14.4 ms in three runs, against 4.7 to 8.2 ms before. It was not measured on a large
cluster, where it is one message to each node. A node that has just fallen silent holds a driver's exit up for a second, and a submitted job's end for three.

## The test

The two tests of what the driver is told in `tests/operations/test_descendants.py`, and
`test_a_job_hears_what_is_destroyed_with_its_workers_on_any_node` in `tests/operations/test_submit.py`.
