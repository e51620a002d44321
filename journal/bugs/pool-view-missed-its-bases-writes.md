# A view in a pool missed the writes to its base

## How it showed

An initializer filled a global array, and a global view of it stayed as it was.

Found by a black-box test that compared programs with the standard pool.

## The cause

A pickle makes a view a copy.

## The fix

A view is sent as its base, an offset and strides. The arrays of pandas stay copies, since its frames share memory but must not see each other's writes. So do views of subclasses and of objects, and small parts of a base of 1 MiB or more that is not sent itself.

## The cost

A view carries its base.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_process_has_the_script_as_a_fork_would`. Modules are [now compared](../pool-compares-modules.md), and not copied.
