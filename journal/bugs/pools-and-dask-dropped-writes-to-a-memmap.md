# A pool's or Dask's function wrote to a copy of a memmap

## How it showed

`Pool.map` and Dask's `compute` succeeded, and the `numpy.memmap` that their function had filled was still empty.

Found by an independent tester of the clients.

## The cause

Only the backend for joblib sent a memmap read-only. Everywhere else it arrived as a writable copy.

## The fix

The rule has moved from that backend into the pickler that all values go through (`_serialization/values/file_views.py`). A
write raises `ValueError`.

## The cost

A view of a file is copied once more as it is sent, unless it is a whole argument or result that is a plain array. Code
that used its copy of a memmap as scratch space must now copy it itself, or open the file with `mode="c"`.

## The test

`tests/serialization/test_file_views.py`.
