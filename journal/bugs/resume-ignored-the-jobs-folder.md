# A resumed run ignored the folder in which it began

## How it showed

A life that was started in another folder got what its tasks had read by relative paths in the first.

Found by a tester of resumed runs.

## The cause

A key had the task's folder, whose description is empty if it is the one in which the job began.

## The fix

It has the job's folder too. With a `working_dir` it has only the place inside that, since each life's copy lies elsewhere.

## The cost

A life that begins in another folder adopts nothing, even if no task uses a relative path.

## The test

`test_a_life_that_begins_in_another_folder_reads_that_folders_files` in `tests/api/test_resume.py`.
