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
command asks all the others before it records the outcome, so a written file fails the job. A killed process does not, since it is as often an idle pool's.

The first version named `multiprocessing`'s resource tracker for every task that had used `spawn`. A moment's grace would let such helpers exit by
themselves, but the child of a task that has timed out would then go on writing beside its retry. So a helper with no children is not named.

A driver on a shared cluster has exited by the time its job's workers are killed, so those notices are only in `treadle logs --job`. To wait for them
would add a question to every node, and the workers' exit, to every driver's exit.

## The cost

A submitted job that has had a driver ends one round trip later, once its workers are gone, or 3 s later if a node has just fallen silent.

## The test

The two tests of what the driver is told in `tests/operations/test_descendants.py`, and
`test_a_job_hears_what_is_destroyed_with_its_workers_on_any_node` in `tests/operations/test_submit.py`.
