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

## The cost

`Pool()` pickles and stores all the data of the program's own modules, and each process reads that of the modules that it imports.

A flag such as `READY`, which says that an installed library has been set up, stays false if one function alone uses it and changes nothing else in the module. Otherwise it now arrives without that library's state. Such a program must set the library up in the initializer.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_process_has_the_state_that_a_fork_would`.
