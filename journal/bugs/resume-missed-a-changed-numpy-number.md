# A resumed run missed a changed NumPy number in a global

## How it showed

A task added twice to a module's `numpy.float64`, and the next life adopted its reader's old result.

Found by a black-box test of the fix that stops the watch on globals from keeping files open.

## The cause

Such a number was noted only by its address, which the second sum was given.

## The fix

NumPy's scalars are kept, as Python's numbers are.

## The cost

None.

## The test

`tests/fixed_issues/resumed_run_misses_a_changed_numpy_number_in_a_global.py`.
