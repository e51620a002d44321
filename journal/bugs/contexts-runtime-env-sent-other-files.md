# Passing on the context's `runtime_env` sent other files

## How it showed

A task gave `get_runtime_context().runtime_env`, with one more variable, to a child. The child had files that had been
edited since `init`, and those that `excludes` had left out.

Found by an independent tester of the clients.

## The cause

The value had the driver's paths, which the worker packed anew, and it lacked `excludes`, the installer's options and
`config`.

## The fix

The value has all those fields. Its paths are of a subclass of `str` that stands for the archive which this process has
inherited. In another job, after a trip through JSON, or with further `excludes`, they are ordinary paths.

## The cost

None.

## The test

`test_the_contexts_runtime_env_stands_for_the_files_that_were_sent` in `tests/api/test_runtime_env.py`.
