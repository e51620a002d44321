# A node that joined during a partial partition never caught up

## How it showed

One node had run a job. A new node could reach it only through a third, and was still listed as catching up 90 s later.
A drain of either node would have waited in the same way.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Restarts and drains wait until the job history's replicas have every record. Records went only over a link that the
shell dialled itself, so they never took the router's way round a partition.

## The fix

After each failure, the task that keeps a replica up to date changes between its own link and the core's channels, which
carry the same requests unopened (`daemon/jobs/routed.rs`). An administrative dial has the usual time limit of a handshake.

## The cost

There is a new message, `NodeToNode::JobHistory`. Where packets are dropped, records arrive about 12 s late, or 32 s if a
link was already open. A routed request of up to about 1 MiB shares the main lane with small messages.

## The test

`test_the_history_goes_round_a_partial_partition` in `tests/faults/test_job_history_handover.py`.
