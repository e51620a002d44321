# Daft's checkpoint sealed rows that a later stage had not written

## How it showed

After one exception in a query with `into_batches`, the rerun succeeded with 0 or 100 of 400 rows.

Found by an independent test of the fixes to the writers and libraries.

## The cause

The tasks before `into_batches` have seals and no files. After a failure, every task that had seals was committed.

## The fix

A worker says whether a task that has seals has passed its rows on. If one has, a failed query commits nothing, and one that
succeeds copies those seals after all the files.

## The cost

Such a query starts from the beginning after a failure. Its output must fit in the stores and their spill, since a file that
was committed sooner would be written again by a rerun.

## The test

`tests/fixed_issues/loss/daft_checkpoint_with_into_batches_seals_unwritten_rows.py`.
