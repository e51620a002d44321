# The first `pip` build deleted a user's own folder

## How it showed

`TREADLE_HOME` was a scratch folder that already had `environments/py3.11`. After the first job with a `pip` list, that
folder was gone.

Found by a black-box test of a job's files.

## The cause

The cache took every subfolder for its own, and every name with a dot for an interrupted build.

## The fix

The cache counts and removes a folder only if it is named after a digest, and has either the file that a build writes or the
exact ending of an unfinished build.

## The cost

None.

## The test

`test_a_full_cache_gives_up_only_what_was_built_in_it` in `tests/api/test_package_environments.py`.
