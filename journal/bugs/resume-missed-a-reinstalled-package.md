# A resumed run missed a package that was installed again

## How it showed

A package was fixed and installed again under the same version. The next life gave the old results. So it did if a wheel in the job's `pip` list was built again.

Found by a tester of resumed runs.

## The cause

A key had only the names and versions of installed packages.

## The fix

It also has the hashes in each package's `RECORD`, without those of commands and metadata, which differ from one machine to the next.
An edit by hand leaves `RECORD` as it is, and needed [a later fix](resume-missed-a-hand-edit.md).
The job's `pip` list gets the digest of its local files, as a task's list already had.

## The cost

`init` of a named run reads one file for each package. For 134 packages that takes 37 ms of CPU time on a busy machine. A regular expression that picked out the code took over 130 ms by the clock.

## The test

`test_a_change_to_a_module_outside_the_drivers_own_is_noticed` in `tests/api/test_resume.py`, and
`test_a_resumed_run_adopts_a_task_until_its_wheel_is_made_again` in `tests/api/test_package_environments.py`.
