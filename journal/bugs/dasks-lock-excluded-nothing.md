# Dask's `SerializableLock` excluded nothing

## How it showed

40 delayed calls added to a file under one lock, and most of the updates were lost.

Found by a black-box test of Dask.

## The cause

Each worker unpickled a lock of its own.

## The fix

Whoever takes a copy of the lock also creates an actor of its name, unless that is Dask's or xarray's own code, which only guards a process.

## The cost

An actor is started for each acquisition, and waiters poll. A library that takes such a lock only to guard its process now takes turns across the job.

## The test

`tests/libraries/test_dask_shared_objects.py`.
