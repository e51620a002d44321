# Other users saw function names and a build's settings

## How it showed

`ps`, run as another user of a node's machine, showed the names of running functions, and a `--config-setting` from
`pip_install_options`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A worker's title named its function, and Linux shows a title to every user or to none. The settings were on uv's command
line, and uv repeats them in the script that it gives to `python -c` for a build.

## The fix

A title says only `TASK`, `ACTOR` or `IDLE`, unless the operator starts the node with `TREADLE_PUBLIC_TITLES=1`. uv is
given random placeholders for the settings, and a `sitecustomize` module starts each build script again with the true
ones, from a variable (`build_settings.py`). A settings file would not have been enough, because of the script. Paths go to uv in
its variables, and `--no-binary` and `--only-binary` among the requirements.

Two promises met here: that `ps` names a worker's task, and that another user learns no names. No title keeps both.

- `ps` reads `/proc/PID/cmdline` and `comm`. Linux checks no permission for either, and gives every reader the same
  bytes, even for a process that is not dumpable or that is in namespaces of its own.
- Only `hidepid` hides them, and it belongs to one mount of `/proc`. A node cannot rely on its own mount having it, since
  a service or a container often has such a mount while the machine's other users have an open one.
- `/proc/PID/environ` is private, but a name there is no title. Plain `ps`, `top` and `pgrep` would not show it.

So the secret wins by default, since a leak cannot be undone, and an operator who knows the machine can have the titles.

## The cost

By default `ps` no longer names a worker's function, even to its own user. A build that has settings is never taken from
uv's cache. The fix relies on uv running build hooks with `python -c`, which the test checks. uv's other options were
[hidden later](other-users-saw-the-values-of-install-options.md).

## The test

`test_a_build_gets_its_settings_and_no_command_line_shows_them`,
`test_uv_gets_the_paths_and_the_choices_of_binaries_and_no_command_line_shows_them` and
`test_no_command_line_shows_the_name_of_a_function_or_an_actor`, in `tests/operations/test_local_strangers.py`.
