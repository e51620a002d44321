# Dask's lock stays with a silent holder

## How it showed

A machine froze while its task held a `SerializableLock`. Every later `compute` with that lock raised a transient `OwnerDiedError`.

Found by a black-box fault test of Dask.

## The cause

The lock is the name of an actor that the holder has created, and a silence does not free a name.

## The fix

None, so it is open. A silent holder may be only paused or cut off, and then it goes on inside its `with` block. What it does
there, such as writing a file, does not pass through Treadle and cannot be fenced. Taking the lock from it after any time
would thus let a pause lose an update unnoticed, which is worse than this error.

## The cost

None.

## The test

`tests/known_issues/hang/dask_lock_of_a_silently_dead_machine_fails_every_compute.py`, which is expected to fail.
