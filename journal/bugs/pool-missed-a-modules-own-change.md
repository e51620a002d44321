# A pool missed the driver's changes to the program's modules

## How it showed

After `Config.rate = 2`, or `settings.load()`, a pool's calls used the defaults. The total was 40 for 80.

Found by a black-box test that compared programs with the standard pool.

## The cause

Each process imports modules anew. The driver inferred their changes from the script's bytecode, and took any path with `-packages/` for an installed one.

## The fix

The driver sends every variable of the program's own modules. A process that imports such a module takes the driver's wherever its own differs. It keeps what comes from its own folder of code or from a `runtime_env`.

An object that cannot be pickled is compared part by part. A part that the process lacks raises where it is used, unless a function makes it on demand.

A warning for each difference was built earlier, and rejected because the answer stayed wrong. Installed modules still start anew: much of their state is native, or belongs to one process.

A black-box test of this fix found programs that it had broken, which led to these rules:

- What a later import does to the driver's values is put back, so a plug-in registers once.
- The defaults of `__init__` and other special methods are variables too.
- A log handler's stream, and a table that a mapped class holds, stay the process's own.
- A set-up that only changes a library runs again, whether a flag or `functools.cache` guards it.
- A connection may be made on demand by a cached property, by `__new__` or under a flag.
- What the import assigns from `hash`, `id`, `os.open` or a C library stays, if only its integers differ.

The last three are inferred from code, and miss some programs: see `tests/known_issues`.

## The cost

`Pool()` pickles and stores all the data of the program's own modules, and each process reads that of the modules that it imports.

A flag such as `READY`, which says that an installed library has been set up, stays false if one function alone uses it and changes nothing else in the module. Otherwise it now arrives without that library's state. Such a program must set the library up in the initializer.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_process_has_the_script_as_a_fork_would`. Modules are [now compared](../pool-compares-modules.md), and not copied.

In `tests/fixed_issues`: `pool_splits_a_modules_object_in_two.py`, `pool_breaks_a_modules_lazy_connection.py`, `pool_registers_a_modules_plugins_twice.py`, `pool_gives_a_module_the_drivers_hashes_and_addresses.py`, `pool_breaks_a_module_of_sqlalchemy_models.py`, `pool_skips_a_modules_run_once_set_up.py`.
