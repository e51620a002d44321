# `stop_job` returned True for a failed job

## How it showed

A job that had been lost with its node was `FAILED`, and `stop_job` said that it had not ended.

Found by a black-box test of submitted jobs.

## The cause

`treadle stop` accepts a lost job, since that may be running behind a partition.

## The fix

The method still stops it, and answers by the status that the job had.

## The cost

One more request.

## The test

`test_stopping_a_job_that_was_lost_says_that_it_had_ended` in `tests/libraries/test_job_submission.py`.
