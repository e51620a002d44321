# A late follower was not told of lost output

## How it showed

`tail_job_logs` began in the middle of a long output, and said nothing.

Found by a black-box test of submitted jobs.

## The cause

Only a gap between two reads was reported.

## The fix

A follower that asks for more lines than are left gets a warning. An error would fail every reader of a long job that has ended.

## The cost

None.

## The test

`tests/operations/test_late_followers.py`.
