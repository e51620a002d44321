# Dask's `store` filled a copy through a wrapper

## How it showed

One delayed call gave the data and the program's own object, and another wrapped that object in a target. `store`
returned, and the object was empty. Found by a black-box test of the writers.

## The cause

The driver has only a copy of what such a call returns. It refused a target that was part of the copy, but did not look
inside a target.

## The fix

The driver notes which parts of the copies a target holds, and compares digests of their pickles before and after the
store. If they differ, it raises. Refusing every target that holds such a part would refuse one that only reads a scale.
No call has moved, which was the fault of [an earlier attempt](dask-store-broke-targets-made-in-several-calls.md).
The first version refused a Zarr array on disk, whose pickle changes at its first write, so only its store's state counts.

## The cost

The refusal comes after the write. It also meets a target that writes to a file and keeps a count or a cache in a loaded
object. The driver pickles the copies once more, and the held parts twice, without their read-only arrays.

## The test

`dask_store_fills_a_copy_of_a_target_that_a_loader_holds` in tests/fixed_issues. In
`tests/libraries/test_dask_writers.py`, `test_a_target_that_writes_into_what_a_task_has_loaded_is_refused` and
`test_a_target_may_read_what_a_task_has_loaded_and_write_to_its_files`.
