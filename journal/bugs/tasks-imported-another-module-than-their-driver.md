# Tasks imported another module than their driver

## How it showed

A script put a folder of site settings first on `sys.path`, and its tasks imported the defaults in the `working_dir`. A
submitted job imported an old module in its `working_dir`, and not the one in its `py_modules`.

Found by a black-box test of a job's files.

## The cause

Workers put every shipped folder before all of the driver's others. The runner put the `working_dir` before the `py_modules`,
and Python puts a script's folder before both.

## The fix

Workers keep the driver's order. The driver notes the shipped modules that it overrides, and a node that lacks the overriding
folder refuses to import those. A submitted command searches its `py_modules` first.

## The cost

Packing a `working_dir` lists the modules in the driver's own folders.

## The test

`tests/api/test_surroundings.py` and `tests/fixed_issues/submitted_working_dir_shadows_py_modules.py`.
