# xarray could not save through Dask

## How it showed

`to_zarr` and `to_netcdf` raised `UnsupportedError` for the option `flush`.

Found by an independent review of 0.1.0.

## The cause

The scheduler refused every option that it did not know. Dask's own schedulers ignore those, so libraries pass theirs on.

Reading xarray showed a second cause behind it. With `compute=False` it closes the file in a last task, which would have closed a
worker's copy, and left what the driver had stored unflushed.

## The fix

Only the options that another scheduler obeys, such as `resources` or `pool`, are refused. xarray's closing task runs in the
driver, as its stores do. `to_zarr` (whole, appended and by region), `to_netcdf`, `save_mfdataset` and `DataTree` were tried by
hand with zarr and h5netcdf, computed at once and later, and another process read each result.

## The cost

A misspelt option is ignored, as it is by Dask.

## The test

`test_xarray_saves_a_file_whole` and the test before it, in `tests/libraries/test_dask_writers.py`.
