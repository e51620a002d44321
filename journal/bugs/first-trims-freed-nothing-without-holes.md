# The first trims freed nothing on a file system without holes

## How it showed

A node spilled four results of 50 MiB to `ramfs`, and all but 1 MiB of each was freed. 100 MiB stayed on the disk, against 4 on ext4, and only 61 more objects fitted, against 105.

Found by a tester of [trimmed runs](../trimmed-runs.md).

## The cause

A trim tells the store its file's new size, and the holes are punched later. The node learnt that it could punch none only from the first refusal. The store took the files that
had been trimmed until then for small, and so never repacked them.

## The fix

A node tries one hole in each folder as it starts.

## The cost

Four system calls for each folder. A punch that fails for another reason still leaves its blocks until the whole file is freed.

## The test

`test_freed_pieces_leave_a_file_system_that_has_no_holes`, in `tests/faults/test_spill_limits.py`.
