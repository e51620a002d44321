# Other users saw function names and a build's settings

## How it showed

`ps`, run as another user of a node's machine, showed the names of running functions, and a `--config-setting` from
`pip_install_options`.

## The cause

A worker's title named its function, and Linux shows a title to every user or to none. The settings were on uv's command
line, and uv repeats them in the script that it gives to `python -c` for a build.

## The fix

A title says only `TASK`, `ACTOR` or `IDLE`, unless the operator starts the node with `TREADLE_PUBLIC_TITLES=1`. uv is
given random placeholders for the settings, and a `sitecustomize` module starts each build script again with the true
ones, from a variable (`build_settings.py`). A settings file would not have been enough, because of the script.

## The cost

By default `ps` no longer names a worker's function, even to its own user. A build that has settings is never taken from
uv's cache. The fix relies on uv running build hooks with `python -c`, which the test checks. uv's other options, which
hold switches, package names and paths, are still on its command line.

## The test

`test_a_build_gets_its_settings_and_no_command_line_shows_them` and
`test_no_command_line_shows_the_name_of_a_function_or_an_actor`, in `tests/operations/test_local_strangers.py`.

The package names and paths in uv's other options are still open to view, since only some of those options have a
variable. `tests/known_issues/security/other_users_see_package_names_in_options.py` shows that, and is expected to fail.
