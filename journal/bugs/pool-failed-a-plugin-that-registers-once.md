# A pool failed a plug-in that refuses to register twice

## How it showed

A module that asserts that it is not yet in a registry could not be imported in a pool's process.

Found by a black-box test that compared programs with the standard pool.

## The cause

The registry's module had been imported earlier, and had the driver's list, which shows the plug-in.

## The fix

An import that raises is run once more, with the process's own containers wherever the driver's have more entries. Always hiding the driver's values was rejected, since an import may configure a library from them.

## The cost

What such a module does before it raises is done twice.

## The test

`tests/fixed_issues/pool_fails_a_plugin_that_refuses_to_register_twice.py`.
