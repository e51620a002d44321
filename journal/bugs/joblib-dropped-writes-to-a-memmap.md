# joblib dropped writes to a memmap

## How it showed

`Parallel` returned normally, and the shared `numpy.memmap` that its calls had written to was unchanged.

Found by the independent review of a92818d.

## The cause

Each call got a writable copy.

## The fix

Once the backend is in use, a memmap is sent as a read-only copy, so a write raises `ValueError`. Another machine may
not have the file, so it cannot be mapped again.

## The cost

None.

## The test

`tests/libraries/test_joblib_backend.py`: `test_a_memmap_can_be_read_and_a_write_to_it_raises`.
