# `yaml.safe_dump` refuses the context's `runtime_env`

## How it showed

`yaml.safe_dump(get_runtime_context().runtime_env.to_dict())` raises `RepresenterError` if there is a `working_dir` or `py_modules`.

Found by a tester of the clients, by reading.

## The cause

Those paths are of [a subclass of `str`](contexts-runtime-env-sent-other-files.md), and PyYAML goes by the exact type.

## The fix

None was made. With plain strings, a task that is given that dict would silently run other files than were sent, which is worse than
this error. PyYAML has no hook but a registry, and Treadle does not import it.

## The cost

None.

## The test

`tests/known_issues/promise/contexts_runtime_env_is_not_plain_yaml.py`, which is expected to fail.
