# After `from os import environ`, a task saw its driver's variables

## How it showed

The task missed its own `env_vars`, and all the driver's variables were sent to the nodes.

Found by an independent tester of the clients.

## The cause

`os.environ` was pickled by value, like any other global of the function.

## The fix

A function's global that is `os.environ` is sent by name. As an argument or a result it is still a copy.

## The cost

A program that relied on that copy must now send its variables as `env_vars`, as it must after `import os`.

## The test

`test_a_functions_global_environ_is_its_workers_and_an_argument_is_a_copy` in `tests/serialization/test_serializers.py`.
