# A paused attempt damaged Dask's output

## How it showed

After a pause of 7 s, `to_parquet` had returned and read back exactly, and then could not be read. `to_csv` went from
300,000 rows to 83,884. With `single_file=True`, rows were written twice.

Found by the independent review of a92818d.

## The cause

Each attempt opened the output's real name. The attempt that had been superseded woke, truncated the file or appended to
it again, and was then interrupted.

## The fix

`_dask/writers.py` finds Dask's writers in the graph, and diverts their files to a hidden folder. The driver renames or
appends the accepted attempt's files, once, before anything that follows the writer starts. It then removes the folder,
which no attempt can create. If only the nodes see the folder, tasks that are never run again do these steps.
`create_metadata_file` was missed at first, and is now staged too.

## The cost

One more small task for each output folder, and a rename for each file. The bytes of a single file are copied once more,
by the driver. Nodes that do not share the output's folder now raise `UnsupportedError`, where they used to scatter the
files over their own disks. If only the nodes see the folder, a node that dies during a commit fails the call.

Most of the driver's work has since gone back to the workers: see [writers](../writers.md).

## The test

`tests/libraries/test_dask_writers.py`: `test_an_attempt_that_wakes_after_the_job_has_ended_changes_nothing` and
`test_a_single_file_has_each_row_once`.
