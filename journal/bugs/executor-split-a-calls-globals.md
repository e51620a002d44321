# An executor's call and its arguments had different copies of what they shared

## How it showed

A call set one of the script's globals, and a method of its argument still read the old value. `submit(f, a, a)` gave `f` two objects.

Found by an independent tester of the clients.

## The cause

The function and each argument were pickled separately.

## The fix

They are pickled as one value, as in the standard executor. Only the arguments that are refs travel beside it.

## The cost

None.

## The test

`test_a_call_and_its_arguments_share_what_they_shared` in `tests/libraries/test_executor.py`.
