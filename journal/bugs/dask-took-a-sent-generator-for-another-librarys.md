# Dask took a sent generator for another library's

## How it showed

A task that built a random array from a generator that it was sent raised `AttributeError`.

Found by an independent test of the fixes to Dask's generators.

## The cause

Dask chooses its back end by a bit generator's module, and the watching subclass had Treadle's.

## The fix

The subclass has the module of its base.

## The cost

None.

## The test

`dask_random_array_in_a_task_fails_on_a_sent_generator.py` in `tests/fixed_issues`.
