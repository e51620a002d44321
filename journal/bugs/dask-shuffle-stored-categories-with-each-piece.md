# A Dask shuffle stored unknown categories with each piece

## How it showed

A million rows from 50 Parquet files, with 20,000 categories, took under 40 MB and spilled over 1 GiB.

Found by an independent review of 0.1.0.

## The cause

Dask does not know the categories of such files, so each of the 2,500 pieces was a slice of the frame, with all of its categories.

## The fix

The pieces hold only codes and a digest. Each split returns its categorical dtypes once, as one more piece that every gather reads,
and a gather loads each distinct one once. Dropping a piece's unused categories would have been simpler, but changes the answer of
`groupby(observed=False)` and the order of the categories.

That job now spills nothing and takes 2.8 s, against 9.0 s, and 2.4 s with strings (one run each, on a busy machine).

## The cost

Such a shuffle has twice as many refs for the driver to pass. Arrow's dictionaries and the levels of a `MultiIndex` that takes the slow
path are still stored with each piece.

## The test

`test_unknown_categories_are_stored_once_for_each_partition_and_all_arrive` in `tests/libraries/test_dask_parts.py`.
