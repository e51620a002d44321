# Dask's writers reported success for output that nobody could read

## How it showed

`store` into a delayed memmap left the file unchanged. Output to `memory://` stayed in one worker. A single zip file
showed only its last partition.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The target was a copy that a task had returned, each process has its own `memory://`, and each append began a new archive.

## The fix

All three raise `UnsupportedError`, which says what to do. A delayed target that is not a NumPy array is still accepted.

## The cost

None.

## The test

`tests/libraries/test_dask_writers.py`: `test_store_refuses_a_copy_that_a_task_has_made_of_its_target` and
`test_output_that_could_not_be_read_back_is_refused`.
