# A job that had been stopped ran again after the whole cluster had restarted

## How it showed

A driver was paused and had lost its link when its job was stopped. Every node was then restarted at its old address.
When the driver went on, it attached and ran tasks, while the history said that the job was stopped.

Found by an independent tester of operations.

## The cause

Nodes knew that a job was stopped only from gossip, which is in memory. Nothing consulted the history, which had
survived.

## The fix

A node whose history says that a job was stopped stops it again when its driver attaches, when another node offers an
unfinished version of its record, and when the node finds at a checkpoint that it is writing such a version itself.

## The cost

A driver that attaches to a node which is not a replica of the history can run tasks for the moment that it takes that
node to offer its record. A cluster that keeps no history across the restart has nothing to go by.

## The test

`test_a_job_that_was_stopped_while_paused_stays_stopped_after_the_whole_cluster_has_restarted` in
`tests/faults/test_job_history_faults.py`.
