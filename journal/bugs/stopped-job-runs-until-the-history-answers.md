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

That left the driver free if none of the replicas had started. So every node that hears of a stop now also keeps it on its own disk,
as an empty file in the history's folder (`stops.rs`), and refuses that driver however old the stop is.

**Still open** is a driver that comes to a node whose disk has no word of the stop. If no disk has, no fix is possible. The driver was
paused, so it knows nothing, and the nodes know nothing. Every process is then in the very state that it would be in had there been no
stop, and in that state the job is promised to go on. If some disk has, holding drivers back until it has been read fails for the same
reason: a restarted node cannot tell that such a disk exists, so it would hold back for ever the jobs of a cluster that has none.

## The cost

A node that starts logs each of the last hour's stops again. Each node keeps up to 2,000 empty files.

## The test

`test_after_a_restart_a_node_with_no_history_refuses_a_stopped_job_although_the_historys_replicas_have_gone`, in
`tests/faults/test_job_history_faults.py`. What is open is [a stated limit](../../docs/promises.md#what-no-node-can-know-about-a-job).
