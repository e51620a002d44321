# A pool's lambda missed the driver's later changes

## How it showed

A lambda's default argument was a dict that the initializer used too. The lambda saw the dict as it had been when the pool was made.

Found by an independent tester of the fixes.

## The cause

[Sharing the initializer's objects](pool-missed-its-initializer-through-an-alias.md) applied to every function of the script.

## The fix

It applies only to those that the standard pool can run. A lambda or a local function is sent with its present variables, as in Ray.

## The cost

Such a function sees what the initializer filled only through the same global's name.

## The test

`test_a_lambda_has_the_present_value_of_an_object_that_the_initializer_uses` in `tests/libraries/test_multiprocessing_pool.py`.
