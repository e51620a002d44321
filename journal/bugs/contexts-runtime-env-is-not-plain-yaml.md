# `yaml.safe_dump` refuses the context's `runtime_env`

## How it showed

`yaml.safe_dump(get_runtime_context().runtime_env.to_dict())` raises `RepresenterError` if there is a `working_dir` or `py_modules`.

Found by a tester of the clients, by reading.

## The cause

Those paths are of [a subclass of `str`](contexts-runtime-env-sent-other-files.md), and PyYAML goes by the exact type.

## The fix

PyYAML is told of the class when a program is given such a path. Plain strings would have made a task that passes the dict on
send the files afresh.

## The cost

Reading that field imports PyYAML, if it is installed and the job has sent code.

## The test

`tests/fixed_issues/contexts_runtime_env_is_not_plain_yaml.py`.
