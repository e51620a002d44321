# A job read files that another job had changed

## How it showed

Two jobs sent the same `working_dir`. A task of the first rewrote a file there, and the second read the new text with no error.
The same held for `py_modules`, for installed packages, and for a package that was built from a copy which tasks had changed.

Found by an independent tester of the release. The last two cases were found by reading the code.

## The cause

Each cache was keyed by what its folder had been made from, and gave that same folder to every job.

## The fix

Each job gets its own copy on each node, of its archives and of its environment. Environments are built from a further copy that no task works in.
[The design](../job-copies.md) has the options that lost.

## The cost

A job that sends the same files as an earlier one has them fetched and unpacked again, and copies its environment. The figures are in the design.

## The test

`test_a_job_cannot_change_the_files_of_another_that_has_sent_the_same` in `tests/api/test_runtime_env.py`, and
`test_a_job_cannot_change_the_packages_that_another_gets` in `tests/api/test_package_environments.py`.
