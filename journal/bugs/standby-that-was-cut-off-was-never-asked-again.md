# A standby that had been cut off was never asked again

## How it showed

A standby was cut off for over 30 minutes, and came back. When the job's node died later, the job stayed lost with its retries unspent.

Found by a black-box test of the operator's commands.

## The cause

The standby dropped the job after that silence, but the job's node counted on it for ever.

## The fix

The job's node asks a standby again if it has not heard of it for half of that time.

## The cost

The submission is sent once more.

## The test

`only_a_standby_that_may_have_dropped_the_job_is_asked_again` in `crates/treadle-node/src/daemon/jobs/lives.rs`. The whole case takes 32 minutes, and was not run again.
