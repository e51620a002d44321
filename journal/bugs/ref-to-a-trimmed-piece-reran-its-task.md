# A ref to a freed piece ran its task again, with no fault

## How it showed

In seed 7000100043 a worker's task with five returns ran a second time, although every piece that anybody read had its copies.

Found by the simulator, and fixed by a tester.

## The cause

An owner reran a task whenever it examined a record that had a ref to a trimmed piece, because only reruns were thought to take such
refs. But the driver also takes refs for a worker's lineage and standby records, without knowing whether the pieces still exist. Any
later look at the record, even for a holder's short pause, then repeated the task's effects.

## The fix

A record notes which trimmed pieces a rerun or a read has asked for, and only those start a rerun.

## The cost

None that was seen. Another process's rerun already had to miss the piece before its owner looked at the record.

## The test

`a_trimmed_piece_is_computed_again_only_when_a_read_asks_for_it` in `owner/recovery/tests.rs`. The seed is in `once-failed.txt`.
