# A job succeeded although its task's upload was killed

## How it showed

A task started a program that wrote the job's output, and returned. The program was killed with its worker, and the job was listed as succeeded.

Found by a black-box test of submitted jobs.

## The cause

A killed process was only named, since it might be an idle pool's.

## The fix

It fails the job if it is older than every unfinished task of its worker, unless the job has `--kill-leftovers`. A pool's processes are known by the semaphores that they share, and do not count.

`left-work-died-unseen.md` has the cases that this missed.

## The cost

A job whose actor leaves a server running needs `--kill-leftovers`, as one whose command does already did.

## The test

`test_a_job_fails_if_work_that_a_finished_task_left_running_is_killed` in `tests/faults/test_receipts_for_files.py`.
