# A value could not be sent while another thread imported NumPy

## How it showed

A script called `map_async` and then imported NumPy. The map failed with `AttributeError`.

Found by an independent tester of the fixes.

## The cause

The check for views of a memmap took a module in `sys.modules` for a complete one.

## The fix

The check is skipped until the module has `ndarray`.

## The cost

None.

## The test

`test_a_value_can_be_sent_while_numpy_is_being_imported` in `tests/serialization/test_file_views.py`.
