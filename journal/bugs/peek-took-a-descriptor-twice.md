# A node took a descriptor twice, and lost a process's later large values

## How it showed

With no fault, a driver that mixed values of 30 kB and 2 MiB lost 18 puts in 14 s. Each was ready, and then failed its
checksum.

Found by an independent tester of the fixes.

## The cause

34fc6939 made a node peek at a local link before it reads, so as to lose no descriptor when it has no room for one. But
a peek that fills its buffer also gives the descriptors of a later message. The node took those twice, and from then on
mapped each large value from the file of the one before.

## The fix

The node keeps a peek's descriptors only if the read that follows reports that the same bytes had some.

## The cost

None.

## The test

`test_large_values_stay_right_after_a_node_has_fallen_behind_a_worker` in `tests/faults/test_unfit_nodes.py`.
