# Dask could not write an HDF5 table beside the one that it read

## How it showed

`read_hdf(path, "/raw").to_hdf(path, "/clean")` failed midway with "unable to lock the file".

Found by a black-box test of the writers.

## The cause

The driver wrote the file while workers had it open.

## The fix

The driver also runs the readers of a file that the same graph writes.

## The cost

Those reads, and the work that Dask fuses with them, are serial.

## The test

`tests/fixed_issues/hdf_table_cannot_be_written_beside_the_one_that_is_read.py`.
