# A pool missed the driver's settings of libraries

## How it showed

After `decimal.getcontext().prec = 3`, a pool's calls computed with 28 digits.

Found by a black-box test that compared programs with the standard pool.

## The cause

Each process imports libraries anew.

## The fix

The settings in `_settings.py` are read at `Pool()`, and written when a process imports their library. What a later import of the program's own modules does to them is put back.

Other state of libraries is still missed. Copying all of their variables would also copy what belongs to one process. NumPy's global generator is left out on purpose: every process would draw the same numbers.

## The cost

A guarded set-up that also uses another library, and changes nothing in its module, runs again in each process. If it adds to a setting, as in `prec += 2`, it now adds to the driver's sum.

## The test

`tests/libraries/test_generated_pools.py`, and in `tests/fixed_issues`, `pool_misses_a_change_to_an_installed_module.py` and `pool_skips_a_set_up_that_also_changes_its_module.py`.
