# A submitted job's processes ran on after it had ended

## How it showed

After its runner was killed, a job was listed as failed while work under `timeout` went on. After `treadle stop`,
hundreds of a busy job's processes were left.

## The cause

Only the runner could find all the descendants. When it was killed, or was too starved to finish in time, the node
killed just the runner's process group, including the runner, and recorded the end.

## The fix

The runner is two processes that both adopt orphans, so either can clean up. They signal whole process groups as they
find them. If the runner dies or is late, the node kills every process that has the job's id in its environment, with
all descendants, and records the end only when they are gone.

## The cost

One more forked process for each submitted job. A process that has cleared its environment and lost its parent escapes
if both runners are killed at once.

## The test

The tests of a killed runner and of a job that starves its node, in `tests/operations/test_truthful_commands.py`.
