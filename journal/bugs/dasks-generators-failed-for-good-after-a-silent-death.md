# Dask's generators failed for good after a silent death

## How it showed

Tasks drew from generators that other tasks had made, and one machine froze. Every later `compute` raised `OwnerDiedError`.

Found by a black-box fault test of Dask.

## The cause

One actor had the whole job's claims on such generators, and its owner was the first worker that drew.

## The fix

A graph that ends with an `ObjectLostError` starts a new era, whose generators have a new actor. Older generators keep the old one.
Moving them would forget their claims, so that a pause could let two tasks repeat each other's draws. An actor of the driver's
would cost every Dask job a process. Neither was built then. [The driver now owns the actor](../draws-that-cannot-be-checked.md).

## The cost

Each task carries one more short string. The `compute` that meets the silence still raises a transient error, and a persisted
generator must be persisted anew. The README says so.

## The test

`tests/fixed_issues/hang/dask_generators_that_tasks_made_fail_after_a_silent_death.py`.
