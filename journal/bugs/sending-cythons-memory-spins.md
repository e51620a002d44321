# Sending an array that Cython has allocated never ends

## How it showed

A result that held SciPy's `Rotation.as_matrix()` never arrived, and its worker spun.

Found by a black-box test of values, tables and writers.

## The cause

The search for a mapped file followed `.base` until it was None. Cython's memory is its own base.

## The fix

The search stops at an object that it has seen.

## The cost

None.

## The test

`test_an_array_whose_memory_is_its_own_base_is_sent` in `tests/serialization/test_file_views.py`.
