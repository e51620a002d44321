# Ray Data's `to_dask` and `from_dask` raised

## How it showed

Both raised `ValueError`.

Found by a black-box test of Ray Data.

## The cause

Data expects a graph to hold bare refs, and Treadle's holds `Persisted` nodes.

## The fix

The adapter converts between the two, as Daft's does.

## The cost

None.

## The test

`tests/fixed_issues/ray_data_cannot_convert_to_or_from_dask.py`.
