# A retry in Ray Data's hash shuffle doubled rows

## How it showed

Under `ShuffleStrategy.HASH_SHUFFLE`, one worker died at the end of a map, and 240,000 rows came out as 300,000, with no error.
A `join` did the same under a sorting strategy. Killing a node instead failed the dataset with `ActorDiedError`.

Found by a tester who read that shuffle's map.

## The cause

The map hands its shards to aggregating actors, which append whatever they get. It has the default number of retries, though
a comment in Data says that it is not safe to retry. A join uses those actors under every strategy but the default.

## The fix

The adapter plans the default shuffle in their place, which uses only tasks. Forbidding the retries would also have given no
wrong rows, but every fault would then fail the dataset.

## The cost

The settings of the aggregating actors, such as their number, have no effect. `DataContext.shuffle_strategy` reads back as `SHUFFLE_V2`.

## The test

`test_no_strategy_doubles_the_rows_of_a_map_that_dies_at_its_end` in `check/ray_libraries/test_data_retries.py`.
