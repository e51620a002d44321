# A stopped job runs after a restart until the history answers

## How it showed

A job was stopped while its driver was paused, and every node was restarted. The driver went on while the replicas of
the history were paused, and ran a task on another node.

Found by the developer who fixed the revival of stopped jobs.

## The cause

After such a restart only the history knows of the stop, and a node accepts a returning driver without waiting for it.

## The fix

None. [Stopping the job again](stopped-job-revives-after-a-restart.md) as soon as a replica hears of it was built, and
leaves this gap. Making a returning driver wait for the history was not tried, because a fault of the history's replicas
would then hold up every failover.

## The cost

None.

## The test

`tests/known_issues/promise/stopped_job_runs_after_a_restart.py`, which is expected to fail.
