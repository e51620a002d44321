# Daft's overwrite removed the rows of its checkpoint

## How it showed

A script read 400 rows under a checkpoint, and wrote them with `write_mode="overwrite"`. Its second run returned, and left no row. There was no fault.

Found by a test of a lead from [the same bug in Ray Data](overwrite-skipped-a-kept-checkpoints-rows.md).

## The cause

The overwrite was refused only while the marker of a write that had ended while sealing was there. After a success, Daft skipped every sealed row, and the overwrite removed their files.

## The fix

An overwrite removes no file if its query has used a checkpoint that has seals. It raises before its commit. One into an empty folder goes on, as does a staged `overwrite-partitions` of new partitions.

## The cost

The refusal comes when the query has run, since only its tasks' seals say which checkpoints it uses. An `overwrite-partitions` that is not staged is refused for a file in any partition.

## The test

`check/libraries/test_ended_writes.py`.
