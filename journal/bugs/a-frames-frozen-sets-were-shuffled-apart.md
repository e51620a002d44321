# A frame's equal frozen sets were shuffled apart

## How it showed

A Dask frame had a column of frozen sets with `None` among their members. After a shuffle on that column,
`drop_duplicates` left 5 values where Dask's own scheduler leaves 3.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

pandas hashes such a value by its text, which lists the members in the set's own order. That order differs between nodes
when a hash is an address, and it can change when a set is stored and read again.

## The fix

In a process that runs Dask's tasks, Dask's hash of a frame sorts the members of each frozen set first. A number
among them counts by its value, since a set of 1 equals a set of 1.0.

## The cost

Each object column of a shuffle's key is scanned once more.

## The test

`test_a_frames_equal_frozen_sets_are_shuffled_together` in `tests/libraries/test_dask.py`, and the test that follows it.
