# Install options for one package were refused

## How it showed

`--no-build-isolation-package weft`, which uv accepts, failed every task.

Found by a review of the handling of install options.

## The cause

A job's values are kept off uv's command line, which other users can read, and uv has no variable for this option.

## The fix

It goes in a file that uv reads as the system's settings, as do `--exclude-newer-package` and `--prerelease-package`.

## The cost

They are still refused where uv would not read that file, or where it would hide the system's real one.

## The test

`test_options_for_one_package_reach_uv` in `tests/api/test_package_environments.py`.
