# Ray Data's overwrite skipped the rows of a kept checkpoint

## How it showed

With `delete_checkpoint_on_success=False`, an overwrite of a store that cannot be staged failed. Its marker was deleted as the error advised, and the rerun returned with 1 row of 4.
An overwrite after a success returned with none.

Found by a test of the leads that the design had left open.

## The cause

The overwrite was refused only while the marker of an unfinished write named that checkpoint. Otherwise Data removed the files, and skipped their rows.

## The fix

An overwrite never runs under a checkpoint that has notes. It empties one that is not to be kept, and raises for any other.

## The cost

A program that wants only its new rows in a folder must empty that folder itself, and append.

## The test

`check/ray_libraries/test_data_files.py`.
