# A pickled slice stored all of its column's strings

## How it showed

100 slices of a Polars map, or of pyarrow's string views inside a list view, took 70 times their table's bytes.

Found by an independent review of 0.1.0.

## The cause

A string view points into buffers that the whole column shares. The extension gathers a slice's strings, but these types are
pickled, and both libraries pickle whole buffers.

## The fix

Every array of views inside a pickled Arrow array goes through the extension. A pickled Polars column first goes through Arrow's
oldest IPC format, which has no views, and that copy is used if it is equal. `shrink_to_fit` and `gather` were tried, and left
all 1.8 MB in a slice of 200 rows. IPC left 26 KB.

## The cost

Two more copies and a comparison for each pickled Polars column.

## The test

`test_a_slice_stores_only_its_rows` in `tests/serialization/test_tables.py`.
