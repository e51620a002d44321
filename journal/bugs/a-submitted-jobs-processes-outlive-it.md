# A submitted job's processes ran on after it had ended

## How it showed

After its runner was killed, a job was listed as failed while work under `timeout` went on. After `treadle stop`,
hundreds of a busy job's processes were left.

Found by the independent review of a92818d.

## The cause

Only the runner could find all the descendants. When it was killed, or was too starved to finish in time, the node
killed just the runner's process group, including the runner, and recorded the end.

## The fix

The runner is two processes that both adopt orphans, so either can clean up. They signal whole process groups as they
find them. If the runner dies or is late, the node kills every process that has the job's id in its environment, or
the mark that survives `env -i` (`daemon/descendants.rs`), with all descendants. It records the end only when they are gone.

The first version made the command the leader of its process group. A submitted `setsid PROGRAM` then succeeded at once,
and its program was killed. The group now has a leader that has already exited.

## The cost

Two more forks for each submitted job, one of which lasts.

## The test

The tests of a killed runner, of a command that starts a session, and of a job that starves its node, in
`tests/operations/test_truthful_commands.py`.
