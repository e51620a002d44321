# Daft refused a partition column named `path`

## How it showed

The write raised `AmbiguousReference`.

Found by a black-box test of the writers.

## The cause

The table of written files then has two columns of that name, and the adapter looked for the first by name.

## The fix

It goes by position.

## The cost

None.

## The test

`test_output_may_be_partitioned_by_a_column_named_path` in `check/libraries/test_daft_surroundings.py`.
