# A filter of Parquet for NaN raised

## How it showed

`filters=[("a", "is not", np.nan)]` raised `ValueError` in the task.

Found by a black-box test of the libraries.

## The cause

Dask knows `np.nan` by its identity, which a pickle loses.

## The fix

The worker puts NumPy's own NaN back before Dask reads a filter.

## The cost

None.

## The test

`tests/fixed_issues/parquet_filter_for_nan_raises.py`.
