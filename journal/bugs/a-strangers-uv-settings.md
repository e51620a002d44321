# A stranger's uv.toml chose a job's packages

## How it showed

Another user left `/tmp/uv.toml`, which named their own index. A job with a `working_dir` and `pip` got that user's
package.

Found by the independent review of a92818d.

## The cause

uv looks for settings and workspaces in every folder above the current one, and the copy of a `working_dir` is under
`/tmp`.

## The fix

`uv_inputs.py` puts empty settings files just above the copies, where uv's search ends. Without a `working_dir`, the
search is turned off if any folder on its way is open to strangers. A `HOME` or a cache that strangers can write to is
replaced, and a requirement whose files they could have prepared is refused.

## The cost

A job that has no `working_dir`, and runs in a folder under `/tmp`, no longer gets the `[tool.uv]` settings of its
`pyproject.toml`. Its `uv.toml` still counts.

## The test

`test_a_strangers_settings_do_not_choose_a_jobs_packages` and the two tests after it in
`tests/operations/test_local_strangers.py`.
