# "auto" ran a submitted job's tasks on another cluster

## How it showed

A machine had nodes of two clusters. A job was submitted to one, its script called `init("auto")`, and its tasks ran on the
other.

Found by a black-box test of submitted jobs.

## The cause

`TREADLE_ADDRESS` was read only when no address was given, and "auto" meant the latest cluster on the machine.

## The fix

"auto" obeys the variable, in `init` and in `JobSubmissionClient`.

## The cost

None.

## The test

`tests/fixed_issues/submitted_job_with_auto_runs_on_another_cluster.py`.
