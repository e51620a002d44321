# A map column from Parquet aborted its reader

## How it showed

With pyarrow 25 or earlier, `get` of a table that was read from Parquet and had a map column aborted the process.

Found by the independent review of a92818d.

## The cause

Such a table is pickled. To make its bytes repeatable, every count of nulls was set to unknown, and those releases abort
on a map whose keys have not been counted.

## The fix

Every count is filled in instead.

## The cost

The nulls of a pickled array are counted when it is stored.

## The test

`test_a_map_column_from_parquet_is_pickled_with_its_nulls_counted` in `tests/serialization/test_exact_tables.py`.
