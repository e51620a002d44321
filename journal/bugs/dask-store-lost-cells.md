# `dask.array.store` lost cells, or stored nothing

## How it showed

With the default lock, 370 of 600 cells were not saved. With a memmap, dates, objects, a column or a masked array as its
target, `store` returned and had changed nothing.

Found by the independent review of a92818d.

## The cause

The lock excluded only the threads of one process, and each task wrote to its own copy of the target.

## The fix

Writers that change something in place (`store`, `to_hdf` and `to_sql`) are separated from the work that Dask has fused
with them, and run in the driver. A lock across the cluster was not enough, since a paused holder still writes when it
wakes, and nothing tells whether a target survives pickling.

## The cost

All the chunks of such a write pass through the driver, one at a time. That includes `to_zarr`, which used to write from
every node, so a large one is now limited by the driver's link.

Most of the driver's work has since gone back to the workers: see [writers](../writers.md).

## The test

`tests/libraries/test_dask_writers.py`: `test_stores_do_not_overlap` and
`test_store_fills_the_users_own_target_from_chunks_that_the_cluster_computed`.
