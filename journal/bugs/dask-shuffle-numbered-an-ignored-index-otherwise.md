# Dask's shuffle numbered an ignored index in another way

## How it showed

`shuffle(ignore_index=True)` gave the same rows as Dask's own shuffle by tasks, with other labels.
Found by a comparison of the shuffles with Dask's own scheduler.

## The cause

Treadle numbered each new partition from 0. Dask numbers each piece of its last stage from 0, and its `concat` keeps that.

## The fix

Pieces are merged on their way, so each row carries a small integer as its index, which says in which of Dask's pieces
it would be. The new partition numbers each run of those from 0.

## The cost

One or two bytes a row, also in `set_index` and in a `groupby` with `split_out`, whose shuffles look the same. Such a
`groupby` of 9.6 million rows in 48 partitions took a median of 1.53 s against 1.29 s, in seven runs each on a busy
machine, with ranges that overlap. Labels now repeat within a partition, as they do in Dask.

## The test

`dask_shuffle_numbers_an_ignored_index_in_another_way` in tests/fixed_issues, and
`test_an_ignored_index_is_numbered_as_by_dasks_own_scheduler` in `tests/libraries/test_dask_exchanges.py`.
