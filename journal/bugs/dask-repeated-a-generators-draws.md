# Dask repeated a captured generator's draws in every partition

## How it showed

A function drew ids from a generator of the script's. 1,000 rows in ten partitions had 100 ids.

Found by a black-box test of Dask.

## The cause

Each task has its own copy of the generator.

## The fix

A task that has drawn from a copy claims the original from an actor, and a second claim raises `UnsupportedError`. The driver's
generator then takes the state of the one copy that was used.

Giving each copy a new stream would have changed the numbers of a seeded program in which only one holder draws.

## The cost

A graph that holds a generator starts an actor.

## The test

`tests/libraries/test_dask_shared_objects.py`.
