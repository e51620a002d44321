# A scratch snapshot failed a dropped actor's job

## How it showed

A dropped actor wrote gzip snapshots under a scratch name, and renamed each. The job failed whenever its end fell inside one. So it did if a call held the GIL beside a log.

Found by a black-box test of the actors.

## The cause

Every open writer of a compressed file counted as a loss.

## The fix

[A later design](../debts.md) has replaced this fix.

The call has 4 s to close such a file and to rename or delete it. Meanwhile that file is not flushed, since a flush from another thread could damage it.

To pass over the writers that only a running frame refers to was rejected. An endless call that drains confirmed rows into a local writer looks the same, and would lose them in silence.

A slower snapshot still fails the job, and so does the call that holds the GIL: `tests/known_issues/promise/dropped_actors_log_or_slow_snapshot_fails_its_job.py`. The checks were kept, since without them files are lost in silence.

## The cost

A job that does fail for such a file ends 4 s later.

## The test

`test_a_call_that_writes_snapshots_fails_the_job_only_if_it_writes_them_in_place`, in `tests/objects/test_dropped_actors.py`.
