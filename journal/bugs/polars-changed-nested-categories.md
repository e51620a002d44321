# Polars lost rows and types on the way through Arrow

## How it showed

A series of lists of categories in two chunks had five rows, and came back with three. With Polars 1.30, lists of an
`Enum` aborted the reader, and an empty `Enum` column lost its categories.

Found by the independent review of a92818d.

## The cause

These types took the path through Arrow's C data interface, on which Polars does not always give them back.

## The fix

Categories inside a nested type are stored as strings and cast back, if the writer finds that this gives the same series.
Otherwise the column is left to Polars' own pickle, and so is every categorical column before Polars 1.38. An Arrow
dictionary of nested values is pickled too, because pyarrow calls two such types equal when their fields' names differ.

## The cost

Those columns are slower to store, and are copied when they are read.

## The test

The two tests of Polars in `tests/serialization/test_exact_tables.py`, and the generated `polars chunks` of
`test_tables.py`.
