# A pool split a module's object that a library held

## How it showed

A module gave its dict to a library at import, and the driver changed that dict. In a pool's process the library had the old contents.

Found by a review of the pool's code.

## The cause

The process bound the module's name to a copy of the driver's object.

## The fix

A global dict, list, set or plain instance is given the driver's contents in place, unless the module's functions or the script assign to its name. Other objects, those inside a global, and those that hold themselves are still replaced.

## The cost

If another module has bound the name anew, a library that holds the first object sees the new contents.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_modules_object_that_a_library_holds_stays_one`.
