# Other users see function names and a build's settings (open)

## How it showed

`ps`, run as another user of a node's machine, showed the names of running functions, and a `--config-setting` from
`pip_install_options`.

## The cause

A worker's title names its function, as `docs/ray.md` promises. The installer passes options that are not URLs on uv's
command line.

## The fix

None has been tried. Index URLs and submitted commands were moved out of the command line.

## The cost

None yet.

## The test

`tests/known_issues/security/other_users_see_the_names_of_running_functions.py` and
`tests/known_issues/security/other_users_see_a_builds_settings.py`, which are expected to fail.
