# Tasks waited on a node with a stalled disk while other nodes were idle

## How it showed

Storm seed 5011100141 made no progress for 30 s.

Found by the simulator.

## The cause

A commit waits for a stalled disk, and a job with too many uncommitted bytes gets no slot. Its queued tasks stayed on that
node.

## The fix

While the disk is stalled, the node hands such tasks back after 5 s, unless they are tied to it.

## The cost

A soft affinity to that node gives way.

## The test

The staged test `a_task_does_not_wait_behind_results_that_wait_for_a_stalled_disk`.
