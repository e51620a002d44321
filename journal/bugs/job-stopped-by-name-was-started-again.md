# A job that was stopped by name between two lives was started again

## How it showed

`treadle stop NAME` said "Stopped job", but ended only the job's run of the same name. The next life started, without its saved results.

Found by a black-box test of the operator's tools.

## The cause

With a run, `stop` took the job too only if the word was its `--id`.

## The fix

It also takes the job that the run belongs to, if that has this name or is about to be started again.
An independent test added the case of an older run: the same user's job of that name is taken too.

## The cost

None.

## The test

`tests/fixed_issues/job_stopped_by_name_between_lives_is_started_again.py`.
