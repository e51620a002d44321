# Slurm's variables hid the scaler's own jobs

## How it showed

With `SQUEUE_STATES=RUNNING`, the scaler submitted another job every 15 s.

Found by a black-box test of the scaler.

## The cause

`squeue` inherited the user's filters.

## The fix

`squeue` and `scancel` run without their filtering variables.

## The cost

None.

## The test

`tests/fixed_issues/squeue_variables_make_the_scaler_pass_its_max.py`.
