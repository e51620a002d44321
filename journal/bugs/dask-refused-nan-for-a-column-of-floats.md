# Dask's `isin` and `replace` refused a NaN for a column of floats

## How it showed

`frame.isin({"price": prices})` raised `UnsupportedError` if a price was NaN and another column held objects.

Found by an independent tester of the fixes.

## The cause

The keys of every column were checked if any column had objects.

## The fix

The keys that are given for a column without objects are not checked.

## The cost

None.

## The test

`test_a_nan_can_be_looked_for_in_a_column_of_floats_beside_one_of_objects` in `tests/libraries/test_dask.py`.
