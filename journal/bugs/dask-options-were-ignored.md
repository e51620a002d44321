# Dask's options and annotations were ignored

## How it showed

Calls that asked for a resource through `ray_remote_args` ran on a node without it, with no error.

Found by the independent review of a92818d.

## The cause

`get` dropped its keyword arguments, and never looked at annotations.

## The fix

Any option but the size of a local pool, and any annotation that restricts where a task runs, raises `UnsupportedError`.
That [refused too much](xarray-could-not-save.md).

## The cost

A program that passed such an option must remove it.

## The test

`tests/libraries/test_dask_writers.py`: `test_options_that_would_not_be_obeyed_are_refused`.
