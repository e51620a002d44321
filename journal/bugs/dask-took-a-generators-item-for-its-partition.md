# Dask took a generator's one item for its partition

## How it showed

`bag.map_partitions` with a generator function that yields one summary gave the summary's keys. With any other number of
items it failed.

Found by an independent tester of the clients.

## The cause

A stage returned its node's value as it was, and the items of a generator that a task returns become the task's results.

## The fix

A stage runs such a generator to its end, and returns an iterator over the items.

## The cost

None.

## The test

`test_a_partition_may_be_a_generator` in `tests/libraries/test_dask.py`.
