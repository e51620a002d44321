# A pool's function could not write to its copy of a read-only memmap

## How it showed

A function that changed its copy of a memmap with `mode="r"` began to raise `ValueError`.

Found by an independent tester of the fixes.

## The cause

The rule that keeps a write from vanishing also covered files for which no write can be meant.

## The fix

Such a memmap is sent like any other array.

## The cost

With joblib too, a small one now arrives writable.

## The test

`test_a_pools_copy_of_a_memmap_that_cannot_write_to_its_file_is_writable` in `tests/serialization/test_file_views.py`.
