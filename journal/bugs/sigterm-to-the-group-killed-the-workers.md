# SIGTERM to a node's process group killed its workers

## How it showed

After `kill %1`, a node drained and exited with status 0. But a saved object that one of its workers owned was lost for good,
and a running task had none of its 30 s.

Found by an independent tester of operations.

## The cause

The zygote is in the node's process group, and died of the signal. A node kills the workers of a zygote that has died.

## The fix

The zygote blocks SIGTERM, as it already ignored SIGINT, and each worker unblocks it.

## The cost

SIGTERM no longer ends a zygote. It ends when its node does.

## The test

`test_sigterm_to_a_nodes_process_group_drains_it_and_kills_no_worker`, in `tests/faults/test_drain_handover.py`.
