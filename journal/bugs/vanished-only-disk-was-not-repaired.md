# The copies on a node's only disk were not replaced when it vanished

## How it showed

A node's only disk was unmounted. It replaced one copy every 2 s, `ONE COPY` showed nothing, and a restart of another node 45 s later lost half of 300 puts.

Found by a black-box test of the store.

## The cause

A missing or damaged file put only its own part in doubt, and `disk_watch`, which tries every file, ran only on nodes with several disks. A file that was open could also be read after its folder had gone, and so passed every probe.

## The fix

Every disk is watched, and a probe also looks for its file by name. Any damage that is found on a disk starts a *sweep*, which verifies the checksums of all the spilled replicas without pauses (`node/replicator/scrub_planner.rs`). A deleted `spill` folder is made again at the next write.

## The cost

One flipped bit has a node read all that it has spilled, one batch at a time. If that finds more damage, it does so again.

## The test

`tests/faults/test_disk_troubles.py`.
