# Sparse columns could not be added after they had been sent

## How it showed

Arithmetic on two sparse columns of a frame that had been read raised "buffer source array is read-only".

Found by an independent tester of the clients.

## The cause

The arrays of a sparse column's index were left to pickle, and so were read in place, read-only.

## The fix

They are treated like pandas' other internal arrays, and come back writable and private.

## The cost

None.

## The test

`test_sparse_columns_can_be_added` in `tests/serialization/test_exact_tables.py`.
