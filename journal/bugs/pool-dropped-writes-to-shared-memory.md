# A pool dropped writes to shared memory

## How it showed

Calls wrote to an array in a `multiprocessing.Array`. `map` succeeded, and every write was gone. Nor did calls see what the driver wrote there after `Pool()`.

Found by a black-box test that compared programs with the standard pool.

## The cause

Only a `numpy.memmap` was known to be shared, so each process got a private, writable copy.

## The fix

An array in any shared mapping arrives read-only. A write to a copy of a shared `ctypes` object raises after its chunk. A process refuses calls once the driver's memory differs from its copy.

A black-box test of this fix found that writes to a module's `Array` still vanished, and that a module's unused memmap had calls refused. The first now raise. A module that has mapped the driver's very file keeps its own mapping.

## The cost

Each `map` or `apply`, and each chunk of `imap`, hashes the shared memory and the writable mapped files in the snapshot. Leaving the files out would bring back stale reads.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_write_to_shared_memory_that_cannot_be_seen_raises`.

In `tests/fixed_issues`: `pool_writes_to_a_modules_shared_memory_vanish.py`, `pool_refuses_calls_for_a_memmap_that_they_never_use.py`.
