# A resumed run missed a replaced bytearray

## How it showed

A task dropped a `bytearray` from a module's list and stored another. The next life adopted what a later task had read from it.

Found by a black-box test of the fixes to resuming.

## The cause

Globals are compared by address, and the new value was given the freed one's. A `bytearray` has no weak references and no hash, so nothing showed its end.

## The fix

The notes keep it, so its address cannot be used again. They are dropped at the first change, after which nothing reads them.
A checksum would also see changes inside it, but each task would pay for every byte. Those changes stay a known issue.

## The cost

In a named run, a `bytearray` that a module made at import is freed when the task that drops it ends, and not at once.

## The test

`tests/fixed_issues/resumed_run_misses_a_replaced_bytearray.py`, and `test_a_dropped_bytearray_is_freed_once_its_task_has_ended` in `test_resume_globals.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
