# A job could not go on once its `working_dir` was lost

## How it showed

Both nodes of a cluster were killed and restarted under a living driver. Every later task failed with
`RuntimeEnvSetupError`, and no result was computed again.

Found by an independent tester of the clients.

## The cause

The archive was an ordinary `put`, and nothing could make it again.

## The fix

The driver also keeps the job's archives in its memory. A worker that cannot get a stored copy asks for that one.

## The cost

A driver's memory grows by the size of its job's archives, which is at most 256 MiB each. They count towards the 512 MiB
of small values that it keeps. The archives of a task's own `runtime_env` had [a fix of their own](function-was-dead-after-a-restart.md).

## The test

`test_a_job_with_a_working_dir_goes_on_after_every_node_was_killed` in `tests/faults/test_lost_code.py`.
