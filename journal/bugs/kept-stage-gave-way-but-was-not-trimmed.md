# A kept stage gave way to a full disk, and freed nothing

## How it showed

After the loss of one node of four, six chained shuffles of 115 MB on disks of 76 MiB failed with `OutOfDiskError` in 8 of 8 runs. Before stages were kept, they failed in 1 of 8.

Found by a tester.

## The cause

The job fits only if the pieces that have been read are freed while their stage is still being read. Those releases pass over a kept stage. It gave way
when a disk was full, but the next release was due only after some more readers had stored their results, and none could.

## The fix

Giving way makes a release due at once (`owner/tasks/lineage.rs`). The job then failed in none of 8 runs.

## The cost

None.

## The test

`a_kept_stage_that_gives_way_is_trimmed_although_no_reader_can_finish` in `staged_faults/waves.rs`.
