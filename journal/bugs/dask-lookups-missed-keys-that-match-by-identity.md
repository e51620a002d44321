# Dask's `isin` and `map` missed keys that match by identity

## How it showed

`column.isin([key])` and `column.map({key: 5})` found no row if the key was a plain instance, or a NaN of `decimal` or
NumPy in a column of objects. So did `replace` and `==`.

Found by an independent tester of the recent fixes.

## The cause

The rows and the key reach a task as separate copies. Only the operations that group or join rows checked their keys.

## The fix

These operations check the keys that they look for in a column of objects, and raise `UnsupportedError` for one that is
not equal to its copy.

## The cost

Each task on a column of objects reads its keys once more. Such a key is refused even if no row has it. A comparison
inside the user's own function is not checked.

## The test

`test_looking_for_a_key_that_is_not_equal_to_its_copy_is_refused` in `tests/libraries/test_dask.py`.
