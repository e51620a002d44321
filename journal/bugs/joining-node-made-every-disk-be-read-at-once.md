# A node that joined had every other node read its whole disk, several times over

## How it showed

In the first stormy quarter night on 100 real machines, ten vanished at second 60 and were replaced at 90. From then on every machine read 120 to 190 MiB/s from
its disk, 15 GB for the 6 GB that it held, and the night had not ended at 200 s.

Found by the first run of waves on real machines.

## The cause

We first suspected the repairs, and the readers of lost sinks. But the repairs began at second 75, and read 15 MiB/s. The flood began with the joins.

A joining node is [catching up](../catching-up.md) until every replica has been verified. Each node asked each of its 99 co-holders, and each request was served by itself
at full speed. One co-holder's stripes are scattered over every merged run, so each run was read in scraps, up to 99 times. Nodes that joined a moment later caused a second round. The modelled night has no disks, and the
local trials ended too soon after their joins.

## The fix

Those requests now share one pass, which goes run by run (`node/replicator/scrub_planner.rs`). After its first 128 MiB, a node that has had a task in the last 30 s rests nine times as long as each
read took. A draining node's request is still served first and at full speed.

The pacing is the cure. Three busy local nodes read 1.9 GiB for a joiner in 1.1 s before, and in 7.9 s after, in single runs on a busy machine.
On 16 local nodes with 160 MB each, where it hardly applies, the files' reads were 5.3 times the data before and after, and 2.0 times in a calm run.

## The cost

A busy cluster takes up to ten times as long to list a new node as alive, so a rolling restart under load is slower. The node works meanwhile.

## The test

`the_requests_for_a_joining_node_read_each_run_once_and_slowly_while_there_are_tasks` in `node/replicator/scrub_planner.rs`.
