# Dask's `store` refused a target that only read

## How it showed

A target read labels from the call that also made the data: a date index, a nullable column, an xarray array, a sparse
matrix or a masked array. `store` wrote everything, and then raised. Found by a black-box test of the fixes to the writers.

## The cause

[The check for a filled copy](dask-store-filled-a-copy-through-a-wrapper.md) compared pickles, and those hold the caches
that a read fills.

## The fix

These libraries' objects count by their contents. Comparing only the arrays that they held before the store was rejected,
since it misses a new column and a write to a sparse matrix. A variable that xarray has since read from its file is
compared with that file.

**Still open:** a cache in any other class looks like output, and is refused.

## The cost

The driver pickles the copies once more, copies a sparse matrix that a target holds, and reads again what a target has
read of a file that xarray opened.

## The test

`test_what_a_read_leaves_in_a_librarys_object_is_no_change` and
`test_a_target_that_writes_into_a_librarys_loaded_object_is_refused` in `tests/libraries/test_dask_writers.py`.
