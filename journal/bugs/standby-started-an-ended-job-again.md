# A standby started an ended job again

## How it showed

A job with `--retries` ended while a standby was paused, and the history dropped its record before that node woke. When the job's node was drained, however much later, the command ran again. That held for a succeeded id, a failed one and a job without one. Until then `submit` said that the id was running. Found by fault tests of the operator's tools.

## The cause

The only record left was the standby's own copy, which said "running". The standby believed it, and never looked at the note of the id's success.

## The fix

A standby retires if any node has noted the id's success. And a census leaves out a copy with no outcome that is older than a full history, if the job's own node answers and has no such record. Retiring on the note alone would have left failed jobs and those with no id as they were.

## The cost

None is known. One case stays open: the job has no note of success, and its node has gone before the standby wakes. No node that is left can then tell it from a job that was lost while it ran, whose record a full history also drops. Closing that needs a lasting note of every such job's end, which has not been tried.

## The test

`tests/fixed_issues/standby_starts_a_succeeded_id_again_once_the_history_is_full.py`, also with `--fail`. The open case is `tests/fixed_issues/paused_standby_starts_an_ended_job_again.py`.
