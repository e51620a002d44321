# Tasks ran a namesake of their driver's module

## How it showed

A driver imported one `rates`, and sent another in `py_modules`, or in a `working_dir` that it did not search. `rates.rate` gave one answer
in the driver and another as a task.

Found by a black-box test of a job's surroundings.

## The cause

Functions travel by name, and workers search what was sent first.

## The fix

The driver compares the modules that it has imported with the sent ones, at `init` and at each function's first call. Workers refuse to import
those that differ. Preferring the driver's would silently give a sent project the wrong `utils`.

A function that was first called, or an actor that was made, before the driver's import [gets the driver's code](../module-editions.md). The standard library's
names were left out at first, since that refused a job's own `gzip.py` when pandas had imported the standard one in the driver. They are now checked like any other.

## The cost

A program that meant them to differ must use a task's `runtime_env`. After a late import of a namesake, tasks get new workers.

## The test

`test_a_task_runs_no_other_module_than_its_driver_has` in `tests/api/test_surroundings.py`.
