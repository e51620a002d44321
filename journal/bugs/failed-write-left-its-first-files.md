# A large write that failed left its first files

[Markers](../markers.md) have replaced the repair that this describes. b26e5de2 has it, and its tests.

## How it showed

A write of Ray Data failed at its last block, and its rerun gave 38 rows of 20. A failed overwrite of Daft's mixed old
and new rows. Found by a black-box test of the writers.

## The cause

So that output need not fit in the stores, a write committed whenever its files filled a quarter of them. Modin
committed after every few files.

## The fix

The caller moves the excess to one file without a name, and commits everything when the query has succeeded. Only files
that Daft's checkpoint records with them are committed sooner. So Daft's output after `into_batches` need not fit in the
stores either.

## The cost

The excess passes through the driver and is written twice. On NFS, or in a folder that only the nodes see, it
[stays in the stores](shelved-output-failed-writes-that-had-room.md), and must fit there.

## The test

`failed_write_leaves_rows_that_its_rerun_doubles` and `dafts_batched_output_under_a_checkpoint_must_fit_the_store` in
tests/fixed_issues, and tests/libraries/test_shelved_output.py.
