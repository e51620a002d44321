# Dask's disk shuffle doubled a retried task's rows

## How it showed

On an `Executor`, a task that crashed after appending to the shuffle's files appended again. Found by a review of the
writers.

## The cause

partd appends in place, and expects each task to run once.

## The fix

An attempt makes a file named for its task before it first appends. An attempt that finds that file raises.

## The cost

Such a shuffle fails, where Treadle's own scheduler for Dask survives.

## The test

`test_a_retried_task_does_not_add_its_rows_to_a_shuffle_again`.
