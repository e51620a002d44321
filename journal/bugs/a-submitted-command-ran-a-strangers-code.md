# A submitted command ran a stranger's code

## How it showed

A job's `env_vars` had a `PYTHONPATH` or a `PATH` under /tmp, where another user had made that folder. The command ran that
user's code as the node's user.

Found by a black-box test of security against local users.

## The cause

Workers took unsafe entries out of those variables. The runner of a submitted command set them as they were.

## The fix

Both call `variables.set_safely`. It also covers the variables of the dynamic linker, and Python's home, bytecode cache and
user's site-packages.

## The cost

A command no longer searches a folder that others can change. Its output says so.

## The test

`tests/api/test_surroundings.py`, and `tests/fixed_issues/submitted_command_runs_a_strangers_code_from_its_search_path.py`.
