# A global that was not sent failed `isinstance`

## How it showed

A function asked whether a global was a connection, was told no, and used its default.

Found by a black-box test that compared programs with the standard pool.

## The cause

What stands for such a global answered every name with two underscores as itself.

## The fix

Its `__class__` is the value's class, and every other attribute raises. `type()` cannot be given another answer.

## The cost

None.

## The test

`tests/libraries/test_generated_pools.py`: the case "the class of a global that cannot be sent". [Any use now raises](../pool-compares-modules.md).
