# `merged` dropped the rows of record batches and arrays

## How it showed

`tables.merged` of two refs to a pyarrow `RecordBatch` of 200,000 rows gave its task 200,000 rows, and no error. So did two arrays.
Small pieces were all merged, so a trial on a sample would have passed.

Found by a tester, before any release had the module.

## The cause

The extension merged any pieces of one class and schema into a list of batches. A record batch or an array is assembled from
only the first batch. Small pieces are unpacked into one batch, but each piece of 1 MiB or more stays a batch of its own.

## The fix

The extension merges only the three classes that the module is documented for. Any other piece reaches the check in Python, which
raises `TypeError` whatever its size. Concatenating record batches was the alternative, but it needs a copy and rules for dictionaries that differ.

## The cost

One comparison for each piece. A map that has a record batch must return `pyarrow.table(batch)`.

## The test

`test_record_batches_and_arrays_are_refused_and_never_merged_in_part` in `tests/shuffles/test_shuffles.py`.
