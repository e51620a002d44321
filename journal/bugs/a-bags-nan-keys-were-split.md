# A bag made a group of each row whose key was NaN

## How it showed

`frequencies`, `distinct`, `foldby` and `groupby` gave one group for each NaN, and `join` matched none. Dask's synchronous
scheduler gives one group for `numpy.nan`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Python matches NaN by its identity, which a copy does not keep.

## The fix

A bag refuses NaN as a key, like any other key that is not equal to its copy. Data frames match it as before,
except that pandas also goes by identity when it drops duplicates of NumPy's NaNs from one column of objects. That is refused too.

## The cost

Such a query raises `UnsupportedError`, which says to use `None`.

## The test

`test_a_bag_refuses_nan_as_a_key`, and
`test_a_frame_matches_nan_or_refuses_it_where_pandas_goes_by_identity`.
