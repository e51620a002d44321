# Dask's `store` refused a target that read a decoded variable

## How it showed

`store` raised `UnsupportedError` if its target read dates, text or packed numbers from a loaded NetCDF file. It raised
`ValueError` beside a loaded sparse matrix of float16 or objects. Found by a review of
[the fix for targets that only read](dask-store-refused-a-target-that-only-read.md).

## The cause

The look for a variable that is still in its file stopped at xarray's decoding wrappers. SciPy does not convert such a
matrix to coordinates.

## The fix

The look passes through those wrappers. A matrix that cannot be converted counts by its pickle.

## The cost

The driver reads a decoded variable again if the target has read it.

## The test

The cases `decoded` and `sparse_of` in `tests/libraries/test_dask_writers.py`.
