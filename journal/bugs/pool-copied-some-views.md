# A pool made copies of some NumPy views

## How it showed

A view of objects, of a subclass, or of a large array that was defined after it missed its base's writes.

Found by a black-box test that compared programs with the standard pool.

## The cause

Only plain arrays of bytes were rebuilt from their bases, and a large base counted as sent only once it had been packed.

## The fix

Any array that NumPy itself pickles is rebuilt from its base. The snapshot notes its large arrays before it packs any.

## The cost

The base of such a view is sent with it.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_process_has_the_state_that_a_fork_would`.
