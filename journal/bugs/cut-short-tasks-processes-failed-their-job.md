# The processes of tasks that were cut short failed their job

## How it showed

A submitted job exited with 75 after a cancellation or a drain had ended a task inside `subprocess.run`, or when such a task shared its worker with an idle pool.

Found by an independent test of the fixes to submitted jobs.

## The cause

Only the earliest start among a worker's processes was judged, and only against the tasks that the worker had as it ended.

## The fix

Each process is judged by its own start, and a node remembers when a worker had its last 256 tasks that were cut short.

## The cost

A process is excused if any task that was later cut short had been sent to its worker when it started.

## The test

`tests/fixed_issues/cancelled_tasks_subprocess_fails_its_job.py`, `drain_fails_a_job_whose_task_was_in_subprocess_run.py` and `idle_pool_and_a_cut_short_task_fail_their_job.py`.
