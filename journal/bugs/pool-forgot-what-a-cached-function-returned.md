# A pool forgot what a cached function had returned

## How it showed

A salt under `functools.cache` was drawn again in each process.

Found by a black-box test that compared programs with the standard pool.

## The cause

A cached function was sent with an empty cache.

## The fix

Its entries are read through the garbage collector, which is the only way to see them, and are replayed in each process. One that cannot be pickled is computed again.

## The cost

Entries are sent with the snapshot. `cache_info()` counts each as a miss, and lacks the driver's hits.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_process_has_the_script_as_a_fork_would`. Modules are [now compared](../pool-compares-modules.md), and not copied.
