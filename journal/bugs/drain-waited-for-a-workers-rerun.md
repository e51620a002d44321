# A drain waited for a rerun that a worker owned

## How it showed

A task had returned the ref of a subtask's result, whose only copy was then destroyed. The rerun was slow, or no node could run it.
A drain of the first task's node failed, because its worker had "futures that other processes still need".

Found by the developer who looked for the cause of [a drain that did not end in the check](../runs/check-by-testers.md). Nothing
shows that this was that cause.

## The cause

After a drain's timeout a worker waits for the unfinished tasks that it has submitted, and a rerun counted as one of those.

## The fix

The worker hands over without waiting for a rerun, unless a task that has yet to end for the first time needs it. The driver
inherits the lineage, and starts a rerun of its own.

## The cost

The work of the first rerun is lost.

## The test

`test_a_drain_does_not_wait_for_a_workers_rerun`.
