# `by_key` could not cut a partition again, and refused some keys

## How it showed

All the rows of one of 16 partitions went to one of 7 new ones. UUIDs, Polars' `Int128` and `numpy.str_` raised `UnsupportedError`.

Found by a black-box test, and by a review.

## The cause

A partition was one range of the same hash, whatever the count. The lists of accepted types were short.

## The fix

The count and a `seed` go into the hash. A UUID goes by its bytes, and a wide integer by its nearest float.

## The cost

Partitions of one count no longer nest in those of its half.

## The test

`tests/shuffles/test_keys.py`: `test_another_count_or_seed_spreads_the_rows_of_one_partition` and the test before it.
