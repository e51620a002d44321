# A Dask shuffle rounded the integers of a `MultiIndex`

## How it showed

A level of integers that had a missing value came back as floats, and 2**60 + 1 and 2**60 + 3 became one key.

Found by a tester of the clients, by reading.

## The cause

The shuffle sent each level through Arrow as `get_level_values` gives it, which is as floats if a value is missing.

## The fix

Such a partition is cut into slices of the frame, like any other that would not come back from Arrow exactly.

## The cost

Those partitions take the slower way.

## The test

`test_a_shuffle_keeps_large_integers_in_a_level_that_lacks_a_value` in `tests/libraries/test_dask_parts.py`.
