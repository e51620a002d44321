# A replaced life's success cost a job its retries

## How it showed

The first life of a job with `--id` and `--retries` exited with 0 while its node was cut off, and a second started. When the second's node was drained, no third started. The next job of that id got no retries either. Found by fault tests of the operator's tools.

## The cause

A replaced life's success is noted as the id's. Since the fix in `standby-started-an-ended-job-again.md`, a standby retired on that note alone.

## The fix

The records decide for as long as one shows the success. After that, a standby retires on the note unless the last success that is known is of a start before the life that it watches.

## The cost

None is known. Nodes keep only the latest 4,000 starts, so a standby still retires once the replaced life has lost both its record and its start.

## The test

`tests/fixed_issues/replaced_lifes_success_costs_a_job_its_retries.py`, also with `--resubmit`. No test has the history drop the replaced life's record.
