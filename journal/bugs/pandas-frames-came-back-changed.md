# pandas frames came back changed

## How it showed

A categorical `[a, b, c, d, e, f]` came back as `[a, a, b, a, c, a, ...]`. A division by an `Int64` column with a
missing value gave floats in a task and integers in the driver. Sums of floats differed in their last digits. A frame
with an Arrow dictionary of dates, or a union, was saved and could not be read.

Found by the independent review of a92818d.

## The cause

The reader worked out each array's form from an empty array of its dtype. That guessed the width of a categorical's
codes, and failed for some Arrow types. The writer put zeros under masks, although pandas looks there for zero divisors,
and it put every block in C order, which changes the order of additions. Dask's shuffle lost the values under masks too.

## The fix

The schema names each array's class and backing type, and the arrays are stored exactly as pandas holds them. A shuffle
carries a nullable column as its data and its mask.

## The cost

The stored form of a frame has changed. Two frames that differ only under a mask now give different bytes. So workers keep
[uninitialised memory](uninitialised-memory-stopped-a-rerun.md) from under masks.

## The test

The first tests of `tests/serialization/test_exact_tables.py`, the generated values of `test_tables.py`, and
`test_a_shuffled_partition_computes_and_changes_as_the_original_does`.
