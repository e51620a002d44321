# No package could be installed on conda's Python

## How it showed

Every `runtime_env` with `pip` or `uv` failed with an `AttributeError`.

Found by an independent tester of other environments.

## The cause

`os.memfd_create` exists only if Python was built against glibc 2.27 or later, and conda-forge builds against 2.17.

## The fix

`_libc.py` calls the machine's C library itself.

We first thought that this was the only such call, since the tests passed on conda's 3.13 and 3.15. Its 3.12.1 was built against a still
older library, and lacks `resource.prlimit`, so the zygote died whenever a worker had ended. Comparing the names in ten system modules
of that build with those that the package uses showed no third.

## The cost

None.

## The test

`tests/api/test_package_environments.py`, on conda's Python.
