# A pool made copies of some NumPy views

## How it showed

A view of objects, of a subclass, or of a large array that was defined after it missed its base's writes.

Found by a black-box test that compared programs with the standard pool.

## The cause

Only plain arrays of bytes were rebuilt from their bases, and a large base counted as sent only once it had been packed.

## The fix

The snapshot notes its large arrays before it packs any.

Views of objects and of subclasses are still copies. An attempt to rebuild them from their bases (d4f19bd9) was undone. A black-box test of it found that a view which its own base holds was made before that base had its state, and showed raw memory. A subclass's `__array_finalize__` was also given a plain array, and raised.

## The cost

The base of such a view is sent with it.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_process_has_the_script_as_a_fork_would`. Modules are [now compared](../pool-compares-modules.md), and not copied.

In `tests/known_issues`: `pool_copies_a_view_of_objects.py`.

In `tests/fixed_issues`, for what the attempt broke: `pool_turns_a_view_that_its_base_holds_into_raw_bytes.py`, `pool_refuses_a_slice_of_an_array_subclass.py`.
