# A Dask shuffle into fewer partitions cast unlike partitions differently

## How it showed

Found by a tester, who shuffled twelve partitions into three. One had floats in a column, as a file with a missing value gives, and the
rest had integers. Dask's own scheduler gave `9007199254740996.0` where c92ef50e gave `9007199254740995`. Small numbers differ too, once
they are turned into text. 9677b56d had agreed with Dask.

## The cause

Dask concatenates neighbouring partitions before such a shuffle, which casts each group to its common dtypes. c92ef50e
[left that step out](../dask-exchanges.md), so a row was cast only by the rows that it met in its new partition.

## The fix

The concatenation is back. Casting afterwards was considered, but a merged piece does not say which partition a row came from.

## The cost

The whole gain: three shuffles of 12 million rows from 100 partitions into 20 took 48.6 CPU seconds with the step, and 25.0 without.

## The test

`test_a_shuffle_into_fewer_partitions_casts_unlike_partitions_as_dasks_own_scheduler_does`.
