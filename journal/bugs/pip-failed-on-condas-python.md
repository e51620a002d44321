# No package could be installed on conda's Python

## How it showed

Every `runtime_env` with `pip` or `uv` failed with an `AttributeError`.

Found by an independent tester of other environments.

## The cause

`os.memfd_create` exists only if Python was built against glibc 2.27 or later, and conda-forge builds against 2.17.

## The fix

The installer calls the machine's C library itself. The package uses no other call that depends on how Python was built.

## The cost

None.

## The test

`tests/api/test_package_environments.py`, on conda's Python.
