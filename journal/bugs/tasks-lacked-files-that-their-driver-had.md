# Tasks lacked files that their driver had

## How it showed

A submitted command fetched CSV files into its folder, whose `.gitignore` had `*.csv`. They added up to 7 in the driver and
to 0 in its task. A folder that held only ignored files was missing from every copy.

Found by a black-box test of a job's files.

## The cause

`init` packed the command's copy as a new `working_dir`, and obeyed the ignore files a second time, for the `py_modules` too.
A folder was sent by itself only if it was empty on disk.

## The fix

The command's folder is packed without its ignore files' rules, and its modules are sent even if `init` names another
`working_dir`. A folder is sent unless it is itself left out.

## The cost

Ignored files that a command makes before `init` are sent, as far as the archive has room.

## The test

`tests/fixed_issues/submitted_tasks_lack_files_that_their_driver_has.py` and `tests/api/test_surroundings.py`.
