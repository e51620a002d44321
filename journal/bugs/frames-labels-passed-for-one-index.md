# Several frames' labels passed for one index

## How it showed

After the first of several frames had its `columns` named, `pandas.concat` kept that name. With pickled frames it drops it.

Found by a black-box test of tables.

## The cause

Frames of one schema were given labels with one identity, so that pandas would not compare them.

## The fix

Each has an identity of its own.

## The cost

In one run, concatenating 2,000 frames of two columns took 36 ms, against 31.

## The test

`test_pandas_does_not_take_two_frames_labels_for_one_index` in `tests/serialization/test_exact_tables.py`.
