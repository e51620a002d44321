# Dask's scheduler forgets the draw of a quick task

## How it showed

A shared generator was not advanced by one `compute`, so the next drew the same number.

Found by a test of Dask's shared objects, on a busy machine.

## The cause

The driver created the actor that records draws only after it had submitted the task. A quicker task created it instead, and it ended with that task's handle.

## The fix

The driver creates the actor as it pickles the first generator, before any task has that.

## The cost

None.

## The test

`test_a_draw_counts_although_its_task_has_ended_before_the_driver_goes_on` in `tests/libraries/test_dask_shared_objects.py`.
