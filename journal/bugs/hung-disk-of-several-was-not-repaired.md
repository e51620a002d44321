# What was on a hung disk of several kept one readable copy

## How it showed

One of a node's two disks hung, and gave no errors. After 45 s only a few of the objects on it had been copied again.

Found by a review of the disk faults, and kept as a known issue until now.

## The cause

The daemon's probe of that disk hung too, and so never reported anything. The store's own probes found one part at a time, and
each inspection then waited 3 s for its read.

## The fix

A probe that has not ended after 5 s marks its disk as hung (`daemon/disk_watch.rs`). All its files are then put in doubt, and every
read of them fails at once, until the probe ends. From there on it is treated like a disk that gives errors.

## The cost

A disk that takes over 5 s to read one byte fails its other reads until it has done so. The store gave up on those after 3 s anyway.
A node with one disk is not affected.

## The test

`test_all_that_was_on_one_dead_disk_of_two_is_copied_again_although_nobody_reads_it[stall]` in `tests/faults/test_bad_disks.py`.
