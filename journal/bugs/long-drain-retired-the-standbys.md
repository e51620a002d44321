# A job with retries was never started again after a drain that outlasted it

## How it showed

A detached placement group vanished in about 1 of 25 drains of its keeper's node on a busy machine. The keeper's job stayed listed as lost, although it had retries left.

Found by a new test of detached groups.

## The cause

Every 5 s a standby asks the life's node whether the command still runs there. If it did not, and the node had no record of it, the standby took the job for finished and retired.
But a draining node is no replica of the history, and forgets the record of a lost job as soon as the replicas have it. So all standbys retired whenever a drain went on until
their next question. The first guess was that the registry had lost the name. A canary entry showed that it had not.

## The fix

A missing record now calls for a census. A standby retires only if the job has a final record, or if the history's replicas have none either.

## The cost

One census for a job whose record has left the history within 5 s of its end.

## The test

`test_a_job_is_started_again_while_the_drain_that_has_ended_it_still_goes_on` in `tests/faults/test_submit_retries.py`.
