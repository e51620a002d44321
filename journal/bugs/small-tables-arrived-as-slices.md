# Small tables arrived as slices of their neighbours

## How it showed

A program's own `pickle` of a small pyarrow table held the rows of those that had been read with it: 90 MB for tables of 0.3 MB. `__dataframe__()` raised if
there were nulls, and code that ignored `offset` read a neighbour's rows. It had been listed as a known issue of pyarrow alone. But `pa.table(frame)` showed the
same offsets and buffers for Polars, and for the Arrow columns of pandas. No release had it.

Found by a tester.

## The cause

Eight or more small tables [were unpacked into one batch, imported once and sliced](../tables-in-groups.md).

## The fix

Each table is unpacked and imported alone, and the slicing is deleted, with its list of the types that could not be sliced.

Commit 77606518, on the branch `steady-polars-chunks`, instead imported up to 32 Polars frames as the chunks of one, and took each chunk back out. We guessed
that parsing the schema was most of Polars' import. It is not: that took 9.2, 10.7 and 12.1 µs a piece, and 0.1.0's separate imports 8.8, 10.4 and 12.2.

## The cost

These are a reducer's µs of CPU for each piece of 40 rows and four columns, in three runs in turn on a busy machine. The last row is commit 77606518.

| | Arrow | Polars | pandas |
|---|---|---|---|
| 0.1.0 | 7.7, 8.1, 9.8 | 10.4, 12.2, 8.8 | 67, 82, 68 |
| Sliced | 4.3, 3.4, 3.0 | 4.6, 3.5, 2.4 | 46, 47, 24 |
| Each with its own buffers | 8.2, 8.8, 6.1 | 9.2, 12.1, 10.7 | 48, 53, 34 |

`treadle.tables` merges its pieces, and is unchanged.

## The test

`test_a_table_that_is_read_among_others_has_the_buffers_that_it_has_alone` in `tests/serialization/test_table_groups.py`.
