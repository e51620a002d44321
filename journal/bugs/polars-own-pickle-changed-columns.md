# Polars' own pickle changed columns, or could not read them

## How it showed

Polars 1.38 gave back a column of an unregistered extension type as its storage type. Polars 1.30 gave a precision to
decimals that had none, and changed the type of arrays of an `Enum`. With Polars 2.2, a column of arrays of no items was
saved and could never be read.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A column that could not go through Arrow was left to Polars' own pickle, which was trusted to be exact.

## The fix

The writer loads that pickle once, and raises `SerializationError` if this fails or gives another type. The reader checks
the type too, since it may have registered other extension types. A decimal with no precision is stored as strings and
cast back.

A column with arrays that have no items survives neither Arrow nor that pickle. It is stored as Python's values, if those give it back.

## The cost

Such a column is loaded once more, and its type is stored beside it.

## The test

`test_a_column_that_polars_own_pickle_would_change_is_refused` and the two tests after it, in
`tests/serialization/test_exact_tables.py`. With Polars 1.0, 1.30 and 1.38, each of 1,200 generated columns came back
equal or was refused.
`test_a_polars_column_that_is_saved_can_be_read` has the arrays with no items.
