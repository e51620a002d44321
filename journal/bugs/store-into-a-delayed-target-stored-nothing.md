# `store` into a delayed target stored nothing

[Two rules](../sent-targets.md) have replaced the fix that this describes. b26e5de2 has it, and its tests.

## How it showed

`da.store(ones, dask.delayed(group)["x"])` returned, and the array in memory kept its zeros.

Found by a black-box test of the writers.

## The cause

A task computed the target, and the driver wrote each chunk into a fresh copy. Only NumPy's arrays were refused.

## The fix

The driver runs the delayed calls that give a target, and keeps their results. Other readers get a copy as of their own start.

## The cost

Those calls, and the delayed calls before them, run one at a time in the driver.

## The test

`test_store_fills_a_delayed_target_itself_and_not_a_copy` in `tests/libraries/test_dask_writers.py`.
