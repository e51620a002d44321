# A task read an old copy of a Zarr array

[Two rules](../sent-targets.md) have replaced the fix that this describes. b26e5de2 has it, and its tests.

## How it showed

Dask stored into an array in the driver's folder. A node had an older array at that path, and its tasks read that one.
Found by a review of [the fix for a missing folder](zarr-read-back-as-zeros.md).

## The cause

The reader of a pickled array looked only whether there was an array at the path.

## The fix

After a store the driver notes one chunk of the last block, with its time. That travels with the array, and a reader whose
file is older raises. A later write or a later copy passes.

**Still open:** an array that this driver has not stored with Dask, a copy that lacks that chunk or has changed it since,
and a store whose last block has only fill values. Equal copies on each machine, as from an image, are read rightly today,
and their inodes and times may differ in either direction. So only reading every chunk on both sides would tell them
from different arrays. Equal metadata proves nothing, and a writer may change it while the array is read.

## The cost

One `open` for each pickle of such an array, and one for each copy that is made from it. A copy is refused even if the
store wrote the values that it has.

## The test

`test_an_old_copy_at_a_zarr_arrays_path_is_not_read` in `tests/libraries/test_dask_folders.py`. Its case `zarr` is open.
