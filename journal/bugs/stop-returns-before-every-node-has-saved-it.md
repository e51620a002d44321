# A stopped job can run if the cluster is killed just after the stop

## How it showed

The test of saved stops waits until every node has saved one. Without that wait, as in the script that first showed the bug, the stopped job
ran a task in one of 48 runs. That script itself showed it in 2 of 12.

Found by a review of that test.

## The cause

`treadle stop` does not wait for every node to hear of the stop and to save it. That this was the cause of those runs is an inference.

## The fix

The node that `stop` talks to asks every other to save the stop, and `stop` returns when all have. The requests go through the router, so they also work
through a tunnel and round a partial partition. A node that gives no answer for 3 s, or whose disk has not taken the stop in 15 s, is named in a warning.
So is a dead one that has not been replaced at its address, since its disk may come back.

The rival was to refuse every driver after a full restart, by an epoch that is never saved. It needs no disk, but it ends every healthy job whenever
a cluster of one node restarts, which works today. A stop that every disk has lost is therefore [a limit](../../docs/promises.md#what-no-node-can-know-about-a-job).

## The cost

One round trip and one synced file for each node, all at once. On four nodes of a busy machine `stop` took 220 to 233 ms, against 217 to 227 ms. A node that has just fallen silent holds `stop` up for 3 s more.

## The test

`test_stop_waits_for_every_disk_and_names_the_nodes_that_do_not_answer`, in `tests/faults/test_job_history_faults.py`. The test of a restart before it no
longer waits for the disks itself.

The first script could not become the test. It restarted only the nodes whose disks had no word of the stop, and in 14 of 14 runs there is now no such node.
