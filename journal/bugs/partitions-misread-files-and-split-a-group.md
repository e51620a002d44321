# `Partitions` misread some files, split a group and lost a linked folder

## How it showed

- An overwrite of a folder with a link to a Hive folder returned with one of three rows.
- The folders `k=007` and `k=%E9` were read as 7 and as U+FFFD, a decimal in a list was rounded, and a list of paths lacked its Hive column.
- Appends within one second were read in any order.
- The `stddev` of timestamps was twelve times too large.
- After a full join that named one key twice, `group_by` gave a group twice.

Found by a black-box test, in the first hour of `Partitions` and before any release.

## The cause

The overwrite wrote through the link, and then listed the link as an old file. Casts and `unquote` accept more than they give back. Each map's
mean was a plain sum, whose rounding the merge squared. A right row's two keys became one column, which no longer told its partition.

## The fix

An overwrite refuses links to folders. A folder's text must be what its value would be written as. Names have microseconds. A mean is kept as one
of the group's values and an offset. Such a join's parts do not count as having whole groups.

## The cost

A map lists each group's values for a variance.

## The test

`tests/shuffles/test_partitions_files.py`, and `test_names_that_are_there_twice_split_no_group` and its neighbours in
`tests/shuffles/test_partitions_against_pyarrow.py`.
