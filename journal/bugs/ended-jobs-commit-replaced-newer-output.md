# An ended job's commit replaced newer output

## How it showed

A node was paused in a commit, and its job was ended. A second job stored a Zarr array. The node then woke, and put old chunks over the new ones.

Found by a black-box test of the writers.

## The cause

Only the first job's driver could shut its commits out. On S3 a later write aborted other uploads only after it had completed its own.

## The fix

A commit names each file by a path through a permit in the file's own folder. Each write first revokes the permits there, or on S3 aborts earlier uploads of its files.

## The cost

A listing of each folder that a write touches. A live write whose permit is revoked has its driver commit those files.

## The test

`test_a_commit_of_an_earlier_write_changes_nothing_after_a_later_write` in `tests/libraries/test_writers_against_dask.py`, and `test_an_earlier_write_cannot_commit_after_a_later_one` in `tests/libraries/test_staging.py`.
