# A `Pool` failed on a dict whose keys are its attributes

## How it showed

An initializer used a global that was its own `__dict__`, and had a key called `values`. `Pool` raised `TypeError`.

Found by an independent tester of the fixes.

## The cause

[The walk of the initializer's objects](pool-missed-its-initializer-through-an-alias.md) called the method `values`, which that key hid.

## The fix

It calls `dict.values`.

## The cost

None.

## The test

`test_an_initializer_may_use_a_dict_whose_keys_are_its_attributes` in `tests/libraries/test_multiprocessing_pool.py`.
