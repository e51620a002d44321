# A resumed run missed a change to a module that only workers find

## How it showed

After a fix to a module, the next life gave the old results. The task had imported it through a finder like an editable install's, after changing `sys.path`,
under a computed name, or by `import *`.

Found by a tester of resumed runs.

## The cause

The driver finds modules by reading source, which cannot find them all.

## The fix

Each call carries a hash of each module that its key covers. A worker that has any other module of the program's, or another copy of one,
says so with its results, and those are not recorded. More rules for finding modules would only have moved the gap.

## The cost

One call into Python for each watched attempt, and a look at the new modules whenever there are some. Nothing that such a worker runs is adopted until the script imports the module.

## The test

`test_a_change_to_a_module_outside_the_drivers_own_is_noticed` in `tests/api/test_resume.py`.
