# A Zarr array read back as zeros

## How it showed

An array that had just been written gave fill values, if it was in `memory://` or in a folder that a machine lacked. With a relative path under a `working_dir` it gave its old values.

Found by a black-box test of the writers.

## The cause

Zarr takes a missing chunk for fill values, and an unpickled array never looks whether its folder exists.

## The fix

The reader of a pickled array looks for its metadata, and raises at the first chunk if the sender saw that and it does not. A relative path means the sender's folder. The job's copy is used only where that is missing, and Dask has not stored into the array.

## The cost

One or two `stat` calls for each pickle of an array. Another array at the same path on the reader's machine is still read as it is.

## The test

`tests/libraries/test_dask_folders.py`.
