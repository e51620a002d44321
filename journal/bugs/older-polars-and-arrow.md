# An older Polars changed columns that came through Arrow

## How it showed

Polars 1.31 read an `Enum` of 2.2 as a `Categorical`, and compared it by spelling. Polars 1.6 to 1.9 aborted the process
that put a slice of a struct of structs.

Found by an independent review of 0.1.0.

## The cause

Only the writer checked its release, and only for categories. About 60 columns were then written and read by each pair of
eight releases from 1.0 to 2.2. That showed more: 1.6 and 1.9 also abort on arrays of dates, and silently lose rows of a list
column even when they wrote it themselves. 1.0 cannot read a stream at all, and a pickled `Categorical` of 1.31 raises
`AttributeError` in 1.36.

## The fix

Writer and reader apply the same two limits: Arrow from Polars 1.20, and categories through it from 1.38. A writer below a limit
uses Polars' own pickle, and a reader below it raises `SerializationError`. A pickled column carries its writer's release, and is
refused if the releases differ and either is before 1.38.

The first version let flat columns through from 1.3, since the chosen columns all passed. Generated ones then showed 1.9 dropping
whole chunks of a frame of integers. With the fix no pair of nine releases gave a wrong column, and nor did 2,000 generated columns on each of 1.20,
1.25, 1.36, 1.38 and 2.2. On 1.6 and 1.31 Polars itself crashed while it built them, so those runs prove less.

## The cost

Before 1.20 every column is copied. Some columns that would have survived a mix of releases are refused. The reader's check
runs once for each schema.

## The test

`test_a_column_that_the_readers_polars_might_change_is_refused` and the test before it, in
`tests/serialization/test_exact_tables.py`. They only pretend to be another release.
