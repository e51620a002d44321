# Dask's shuffle made up rows and categories

## How it showed

A frame made from a bag had 607 rows after a shuffle, where it had had 600. Counts of a categorical column had rows for
categories that did not exist.

Found by the independent review of a92818d.

## The cause

`pieces.gather` returned Dask's meta for a partition with no rows. The meta is a guess, which may have rows and
placeholder categories.

## The fix

The first input partition gives an empty frame to each output for which it has no rows, and an empty output is that
frame, as in Dask's own shuffle.

## The cost

At most one more empty frame is stored for each output partition.

## The test

`tests/libraries/test_dask.py`: the two tests named `test_an_empty_partition_of_a_shuffle_has_no_made_up_*`.
