# A stream's tables depended on which of them arrived together

## How it showed

A task returned `pickle.dumps` of the last table of its stream. The bytes differed with the tables that had arrived beside it.
A rerun that gives other bytes is refused, so such a result could have been lost for good. No such loss was staged.

Found by a tester, before any release had streams.

## The cause

Small tables that are decoded together are slices of one. A stream decoded each batch from its node together, and the size of a batch
depends on faults. A task that kept one table in a hundred could also keep the memory of its whole stream.

## The fix

A stream decodes each value alone. Arguments and `get` still decode in groups, which depend only on the list.

## The cost

A stream of small tables loses the gain of [a shared import](../tables-in-groups.md). With 2,000 pieces of 2 KB, a task's median µs for each piece,
as arguments and as a stream, were 12 and 18 for pyarrow, 8 and 23 for Polars, and 31 and 61 for pandas. Those are six runs of each in turn, on a machine so busy
that the slowest took up to three times the median. `tables.batches` merges its pieces, and is unchanged.

## The test

`test_the_tables_of_a_stream_do_not_depend_on_which_of_them_arrived_together` in `tests/serialization/test_table_groups.py`.
