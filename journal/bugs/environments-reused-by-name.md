# A job got an environment that was built from other files

## How it showed

Two jobs that shipped different wheels under `--find-links wheels` both imported the first one's. An edited local
project, or an edited pin two requirements files deep, was not installed again. A job with `-e .` worked only once.

Found by the independent review of a92818d.

## The cause

An environment's digest covered only the words that looked like paths, and those only by size and time. An editable
installation pointed into a node's copy of the `working_dir`, which the environment outlived.

## The fix

`local_files.py` parses the requirements, uv's options and its variables, follows nested files and a project's local
dependencies, and describes each by its contents. uv's own cache, which goes by times, is not used for local packages.
`-e` installs a copy. A task's own requirements carry the same kind of digest, so that an idle worker with the old
packages is not used.

No parser sees a dependency that only a `setup.py`, a workspace or a wheel's metadata names, so an edit to one was still
missed. uv records where each package came from, and an environment now keeps the digests of those further sources. If
they have changed, the worker goes on to an environment that is named after them as they are now.

## The cost

Each new worker reads all of the local wheels and projects that its requirements name outside the `working_dir`.

## The test

The first four tests in `tests/api/test_fresh_code.py`.
