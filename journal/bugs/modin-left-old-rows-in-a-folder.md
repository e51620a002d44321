# Modin's `to_parquet` left old rows in its folder

## How it showed

300 rows were written to a folder, and then a filter's 50. The folder had 250 rows, where on Ray it has 50. A series
could not be written with `to_pickle_glob` or `to_json_glob`, and a frame with no columns lost its index.

Found by an independent tester of the clients.

## The cause

The adapter of Modin's writers applied the frame's labels a second time, which drops empty partitions, so their files
were not replaced. It also took every argument for a frame, and joined a row's partitions in another way than Modin's
tasks do.

## The fix

The adapter applies labels only when Modin would, joins partitions with `pandas.concat`, and leaves a series to Modin.

## The cost

None.

## The test

`test_modin_writes_empty_partitions_and_series` in `check/libraries/test_writers_under_faults.py`, and
`test_modins_partitions_are_written_by_tasks_and_its_single_file_by_the_caller` in `tests/libraries/test_as_ray.py`.
