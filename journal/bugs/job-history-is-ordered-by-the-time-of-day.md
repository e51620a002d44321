# The job history is ordered by the time of day

## How it showed

With 2,000 jobs in the history, the clock was set back by two hours. The next job ran, and the history did not have it.
In a second case a job succeeded, the clock was set back by a minute, and a job of the same name failed. `treadle jobs NAME`
then said "succeeded". A driver with a slow clock had the same effect.

## The cause

A full table drops the record with the least `last_seen_ms`, which is the time of day on the node that wrote it. Jobs are
listed by `origin.started`, which is the time of day on the driver's machine, and a name stands for the last in that list.

## The fix

None has been tried yet. A hybrid logical clock would put each new record after those that its node already has.

## The cost

None so far.

## The test

`tests/known_issues/loss/slow_clock_keeps_jobs_out_of_a_full_history.py` and
`tests/known_issues/wrong/name_stands_for_an_older_job_after_a_clock_change.py`.
