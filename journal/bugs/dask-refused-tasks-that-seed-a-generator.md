# Dask refused tasks that seed a shared generator

## How it showed

Each task seeded the script's generator and then drew, which is right, and got `UnsupportedError`.

Found by an independent test of the fixes to the writers and libraries.

## The cause

Any change of a copy's state counted as a draw from the state that was sent.

## The fix

A copy notes when it is seeded before its first draw, and then claims nothing. NumPy's `Generator` has no such method, so it
counts as seeded if its stream has changed.

## The cost

A task's `RandomState` is of a subclass. A `Generator` that is given another state of the same stream, or of MT19937 or
SFC64, is still refused.

## The test

`test_tasks_may_share_a_generator_that_each_seeds_before_it_draws` in `tests/libraries/test_dask_shared_objects.py`.
