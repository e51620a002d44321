# A task timed out while its code was fetched

## How it showed

The driver was paused for 7 s, and a task of no length with `timeout=3` failed for good on a node that lacked its `working_dir`.
With a folder of 40,000 files and `timeout=1`, each worker was killed while it unpacked, so no task ever ran.

Found by an independent tester of the clients.

## The cause

A timeout starts when a task is sent to its worker, which fetched the code only then.

## The fix

A task that has a timeout and shipped code waits, as for packages, until a worker with no task has set its environment up.
A node forgets that this was done when the environment's last worker exits, since the files may then be evicted. A tester of
the fixes found that case.

## The cost

Such a task's first start on each node waits for that worker, which then runs it.

## The test

`test_a_timeout_does_not_run_while_the_working_dir_is_fetched`, in `tests/faults/test_transient_losses.py`, and
`an_environment_is_installed_again_once_its_last_worker_has_gone` in the executor's tests.
