# Dask on an `Executor` dropped shuffled rows

## How it showed

`compute(scheduler=treadle.Executor())` of a shuffle on two machines gave only some of the rows.

Found by a black-box test of the writers.

## The cause

Dask's default shuffle goes through partd's local files. Unpickling one makes its folder, in which a missing file has no rows.

## The fix

A task that is given a partd folder which its machine lacks raises, and names the scheduler to use.

## The cost

None. Where the machines share the folder, a task that a fault repeats still appends its rows twice.

## The test

`tests/libraries/test_dask_folders.py`.
