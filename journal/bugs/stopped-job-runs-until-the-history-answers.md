# A stopped job runs after a restart until the history answers

## How it showed

A job was stopped while its driver was paused, and every node was restarted. The driver went on while the replicas of
the history were paused, and ran a task on another node.

Found by the developer who fixed the revival of stopped jobs.

## The cause

After such a restart only the history knows of the stop, and a node accepts a returning driver without waiting for it.

## The fix

A node that reads the history from its disk puts the stops of the last hour back into gossip, where they would be without the
restart (`announce_stops`). From then on every node refuses the driver by itself, whatever becomes of the replicas.

**Still open.** Until some node with that record has started, nothing that runs knows of the stop, and the driver looks like any
other that has outlived a restart. To hold all those back until the history answers is not possible either, since a restarted
cluster does not know which nodes were its replicas, or whether it had any. Older stops are left out so that gossip stays small.

## The cost

A node that starts logs each of those stops again.

## The test

`test_after_a_restart_a_node_with_no_history_refuses_a_stopped_job_although_the_historys_replicas_have_gone`, in
`tests/faults/test_job_history_faults.py`. `tests/known_issues/promise/stopped_job_runs_after_a_restart.py` shows what is open,
and is expected to fail.
