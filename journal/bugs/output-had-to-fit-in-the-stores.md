# Output that was larger than the stores could not be written

## How it showed

Ray Data and Daft raised `OutOfDiskError` for 400 MB of output, with 256 MiB of store and spill.

Found by an independent test of the fixes to the writers and libraries.

## The cause

Every staged file stayed in the store until its query ended.

## The fix

Both commit what they have staged whenever it exceeds a quarter of the stores' memory, and hold their tasks back meanwhile.
Modin keeps at most two files for each CPU uncommitted.

## The cost

A write of that size which fails leaves some whole files, as a direct write does. Parking them in an unnamed file in the
output would avoid that, but all bytes would pass through the driver, and NFS shows such a file.

## The test

`output_larger_than_the_store_cannot_be_written.py` and its twin for Daft, in `tests/fixed_issues/promise`.
