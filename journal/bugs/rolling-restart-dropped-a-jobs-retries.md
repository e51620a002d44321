# A rolling restart dropped a job's retries

## How it showed

Three nodes were drained and restarted in turn. The job stayed lost, with five retries left.

Found by a black-box test of submitted jobs.

## The cause

Only a running life chose standbys. Between two lives, all of them could leave.

## The fix

A standby that leaves while the job's node is draining or gone passes the submission to up to three others.

## The cost

That can hold up the node's exit for 3 s, and a second more for each MiB of the job's folder.

## The test

`test_a_job_keeps_its_retries_if_its_standbys_leave_between_two_lives` in `tests/faults/test_submit_retries.py`.
