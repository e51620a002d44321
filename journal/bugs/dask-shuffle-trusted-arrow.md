# A Dask shuffle sent types through Arrow that do not survive it

## How it showed

`Decimal("-0.00")` came out of a shuffle as `0.00`, and a frame lost `allows_duplicate_labels=False`. A join of Arrow
dictionaries with 8-bit codes and 300 labels between them raised `ArrowInvalid`.

Found by an independent review of 0.1.0.

## The cause

The fast path took every column that is backed by Arrow, and had been checked only against chosen examples.

## The fix

It takes a list of Arrow types, and any other column makes the pieces slices of the frame, as in Dask. So do a negative zero and the
flag. A generated test now compares it with Dask's own split and concatenation. That found two more differences, which take the
same way out: an index lost its frequency, and a categorical's codes their width.

One difference is kept. pandas may infer `str` when it joins indexes of objects, which turns `None` into NaN. The fast path leaves
them as they were.

## The cost

Two more passes in C over a column of decimals. Dictionaries, maps, views, unions and extension types take the slow path.

## The test

`test_a_generated_frame_is_shuffled_as_dask_shuffles_it` and its neighbours in `tests/libraries/test_dask_parts.py`.
