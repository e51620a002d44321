# Small tables that were read together showed their neighbours

## How it showed

Thirteen small tables were read with one `get`, and compared with the same ones read singly.

- For a Polars list column, `to_arrow().values` had the items of all thirteen.
- With Polars 1.20 and 1.38, `to_arrow()` of a frame with a struct column raised `ArrowInvalid`, and pyarrow aborted the process on a nested one.
- 500 pyarrow tables of string views took 60 MB as IPC, where ce3a812a gave 0.3 MB. Each held its neighbours' strings.

Found by a tester, before any release [read tables in groups](../tables-in-groups.md).

## The cause

Such tables are slices of one import. Only pyarrow's list columns were excepted.

## The fix

A table is a slice only if none of its columns is nested, or is a string view of pyarrow's.

## The cost

Those tables are imported one by one, as in 0.1.0. The design's own figures put that at 8 µs for each pyarrow piece, and 10 for Polars.
It was not measured again.

pyarrow's own pickle of a flat slice still holds its group: 179 KB against 0.7 KB for ten rows. Importing every table alone would cure that,
and would make a shuffle of small Arrow pieces half as slow again. Treadle's own pickles are trimmed.

## The test

`test_the_nested_columns_of_a_polars_frame_are_its_own` and `test_a_table_of_string_views_is_written_without_its_neighbours_strings`
in `tests/serialization/test_table_groups.py`.
