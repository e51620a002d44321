# A pool refused a query's variable, a manager's proxy and a write to a large array

## How it showed

`df.query("a > @LIMIT")` raised, and so did a proxy in `initargs`, and a write to a global array of 1 MiB.

Found by a black-box test that compared programs with the standard pool.

## The cause

No function named the global, so it was not sent. The process had another `authkey` than the driver. A large array was read in place.

## The fix

A function that calls `query` or `eval` names each `@name` in its strings. A process has the driver's `authkey`, as after a fork, and copies the pages of an array that it writes to.

## The cost

The `authkey` is stored with the pool's snapshot. A manager on a Unix socket can be reached only from its own machine.

## The test

`tests/libraries/test_generated_pools.py`: the programs "frames" and "a manager's proxies".
