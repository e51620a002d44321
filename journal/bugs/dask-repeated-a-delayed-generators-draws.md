# Dask repeated the draws of a generator that a task had made

## How it showed

Three tasks drew the same number from one delayed generator, with no error.

Found by an independent test of the fixes to the writers and libraries.

## The cause

Only the generators that the driver pickled were watched.

## The fix

Those in a task's result are marked too, and are claimed from one actor for the job.

## The cost

That actor keeps an entry for each such generator that is drawn from. It ends with the worker that created it, and two draws
with that end between them are not noticed.

## The test

`test_a_generator_that_a_task_has_made_is_drawn_from_by_one_task_only` in `tests/libraries/test_dask_shared_objects.py`.
