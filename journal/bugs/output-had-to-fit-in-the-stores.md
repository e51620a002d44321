# Output that was larger than the stores could not be written

## How it showed

Ray Data and Daft raised `OutOfDiskError` for 400 MB of output, with 256 MiB of store and spill.

Found by an independent test of the fixes to the writers and libraries.

## The cause

Every staged file stayed in the store until its query ended.

## The fix

What exceeds a quarter of the stores' memory moves to a file without a name, and the tasks are held back meanwhile.
An earlier attempt committed it, so [a failed write left files](failed-write-left-its-first-files.md).

## The cost

Those bytes pass through the driver.

## The test

`output_larger_than_the_store_cannot_be_written.py` and its twin for Daft, in `tests/fixed_issues/promise`.
