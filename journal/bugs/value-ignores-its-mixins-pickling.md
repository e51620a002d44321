# A string or a number ignores the pickling of its mixin

## How it showed

An amount of 5 JPY arrived as 5 USD, its class's default. A tomlkit document with a string arrived broken.

Found by a black-box test of values, tables and writers.

## The cause

A builtin that came first was taken for the author of the pickling, for its `__getnewargs__`. The arguments from the mixin's `__reduce__` were then replaced by the contents.

## The fix

`_pickled_by` follows pickle's own precedence of hooks.

That alone skipped the repairs for a mixin whose `__reduce_ex__` only calls `super()`, so a `Decimal` lost its attributes. Found by a black-box
test of values. A pickle that equals the builtin base's own is now repaired as that one is.

## The cost

Such a mixin's hook is called twice.

## The test

`tests/serialization/test_generated_bases.py` tries each hook, before and after each base, and a hook that calls `super()`.
