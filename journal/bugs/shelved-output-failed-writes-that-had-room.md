# Shelved output failed writes that had room

## How it showed

A large write to a folder that only the nodes saw had to fit in the driver's `TMPDIR`, and failed if a node died in its
commit. A write that nearly filled its disk failed for room. A failed commit left some files. Found by a black-box test
of the writers.

## The cause

Since 8554b666 the driver shelved the excess even if it did not see the output's disk, and sent it back to tasks that
had no retries. It freed a batch's room on the shelf only after writing that batch.

## The fix

Files are shelved only on the output's own disk. Otherwise they stay in the stores, and tasks with retries commit them.
A batch's room is freed before it is written. If a commit to a file system raises, Ray Data and Daft remove the files
that it has added, unless a checkpoint may record them.

## The cost

Output that cannot be shelved, as on NFS, must fit in the stores and their disks again. Two attempts at that have
failed: committing in batches left rows behind, and `TMPDIR` may be far smaller than the nodes' disks.
`output_to_the_nodes_own_folder_must_fit_the_stores` in tests/known_issues shows it.

The driver holds a shelved batch in memory while it commits it, so large batches are committed one at a time. Each
target is looked up once more.

## The test

The three `large_write_*` scripts in tests/fixed_issues, and tests/libraries/test_shelved_output.py.
