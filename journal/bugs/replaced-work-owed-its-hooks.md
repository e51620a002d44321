# A job failed for the hooks of work that had been replaced

## How it showed

A lost machine failed a submitted job with 75 although all its work was done. The actor with the hook had been made by a constructor that was restarted, by the grandchild of a retried task, or by a task that was cancelled by force.

Found by a black-box test of the fix that made a silent task's actors owe their hooks.

## The cause

Only the replacement of the very function that made an actor excused its hook.

## The fix

An actor is listed with all the attempts that it works for. An actor's restart, a forced cancellation and the `kill` of a constructor are reported as a replacement is.
The retry of an actor's method is not, and the README lists that case.

## The cost

An actor's listing grows with its depth.

## The test

The `lost_machine_fails_a_job_whose_*` scripts in `tests/fixed_issues`.
