# A pool failed a plug-in that refuses to register twice

## How it showed

A module that asserts that it is not yet in a registry could not be imported in a pool's process.

Found by a black-box test that compared programs with the standard pool.

## The cause

The registry's module had been imported earlier, and had the driver's list, which shows the plug-in.

## The fix

None: the bug is open. An attempt was undone. It (d4f19bd9) ran a failed import once more, with the process's own containers wherever the driver's had more entries. A black-box test of it found that this also set back a list of settings, so the error became a wrong answer. Always hiding the driver's values has the same fault.

## The cost

None.

## The test

In `tests/known_issues`: `pool_fails_a_plugin_that_refuses_to_register_twice.py`.

In `tests/fixed_issues`, for what the attempt broke: `pool_imports_a_plugin_with_a_default_list.py`.
