# The hindered rerun of an inherited result went on after its ref was dropped

## How it showed

The driver had inherited a drained worker's result. Its only copy was destroyed, and every rerun raised `MemoryError`. The driver
dropped the ref, and the task still ran every 8 s.

Found by an independent tester of the fixes.

## The cause

[A hindered rerun](hindered-rerun-lost-its-result.md) is tried again until its record is unreferenced. A replacement has a record of
its own, and nothing looked at the records that it replaces.

## The fix

A hindered replacement is cancelled if all that it could make would be discarded. The inherited task is kept, so a later loss
starts another replacement.

## The cost

None. A replacement that is pausing when the ref is dropped still runs once more.

## The test

`test_an_inherited_rerun_is_not_tried_again_after_its_ref_is_dropped`.
