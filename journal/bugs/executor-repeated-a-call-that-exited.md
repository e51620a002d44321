# A call that ended with `sys.exit` ran four times

## How it showed

A command's `main` appended its row four times under `Executor`, joblib and Dask.

Found by a black-box test of the executor.

## The cause

`SystemExit` ended the worker, as it does in Ray, and the crash was retried.

## The fix

These libraries carry the exit's code back, and raise `SystemExit` in the caller as their originals do.

## The cost

None.

## The test

`tests/libraries/test_executor_like_its_original.py`.
