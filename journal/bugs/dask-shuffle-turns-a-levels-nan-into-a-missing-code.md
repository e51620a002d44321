# Dask's shuffle turns a NaN in a level into a missing code

## How it showed

After `groupby(dropna=False)` and a shuffle, `index.dropna()` kept fewer rows than on Dask.

Found by a black-box test of values, tables and writers.

## The cause

A `MultiIndex` was rebuilt from the values of its levels, which do not tell a level's own NaN from a missing code.

## The fix

pandas slices such a frame.

## The cost

Its shuffle does not go through Arrow, and is slower.

## The test

`test_a_shuffle_keeps_a_nan_that_is_a_value_of_a_level` in `tests/libraries/test_dask_parts.py`.
