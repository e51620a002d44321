# Modin and Daft wrote rows twice

## How it showed

A node was paused for 8 s during Modin's `to_csv`, and 3,000,000 rows became 3,500,000 after the call had returned.
`to_sql` did the same, and `to_parquet` had a file rewritten. Daft's `write_parquet` returned with a broken file in its
folder after a kill, and got 1,000,000 more rows after a pause of 30 s, even with `write_mode="overwrite"`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Both libraries write from work that may run twice. Modin asks for `max_retries=0` in `to_csv`, but drops the option on
its way to the task. Daft submits a task again when its actor is dead or silent, and each attempt draws new file names.

## The fix

`install_as_ray` adapts each library as it is imported. The cluster computes and saves the partitions, and the calling
process runs the library's own writing code on them. That is the only process whose step runs exactly once.
Daft gets the partitions from one reader. With a reader for each, it mixed them, and a sorted frame's file was not sorted.

Hidden folders, as for Dask, were rejected. Daft's workers would create such a folder again after it had been removed, and
Daft's `**` patterns read hidden folders. They would not help a database either.

## The cost

All the output passes through one process, which must be able to reach the target. Modin writes one partition at a time.
Daft saves the whole result in the store before it writes any, and makes fewer files.

Most of the driver's work has since gone back to the workers: see [writers](../writers.md).

## The test

`check/libraries/test_writers_under_faults.py` uses the published libraries.
The last two tests of `tests/libraries/test_as_ray.py` use stand-ins, and so run with the other tests.
