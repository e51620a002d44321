# The check of packages missed Treadle

## How it showed

`pip_check` failed for a package that needs Treadle.

Found by a black-box test of a job's surroundings.

## The cause

Treadle is always the node's, so it is not in the environment that uv checks.

## The fix

For the time of the check, the environment lists the node's version of Treadle.

## The cost

None.

## The test

`tests/api/test_requirements_files.py`.
