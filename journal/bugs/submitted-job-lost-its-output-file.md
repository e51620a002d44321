# A submitted job succeeded, and the file that it had written was deleted

## How it showed

A job that was submitted with `--working-dir` wrote `result.csv` by a relative path. It had status 0, and the file was gone.

Found by an independent tester of the release.

## The cause

The runner looked for files only in the empty folder that stands in for a missing one. In a copy it could not tell the job's files from those that were sent.

## The fix

Every unpacked file gets a date that follows from its size, so any file with another date was written by the job. Such a file fails the job with status 75, unless
it was submitted with `--discard-files`. [The design](../job-endings.md) has the options that lost.

## The cost

One `utime` and one `lstat` for each file. Shipped files are dated 1 January 2001. A job that leaves scratch files in its folder now needs the flag.

## The test

`test_a_job_does_not_succeed_if_a_file_that_it_wrote_is_deleted`, in `tests/operations/test_submit.py`.
