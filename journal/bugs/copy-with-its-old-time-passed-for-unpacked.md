# A file that kept its source's time was deleted in silence

## How it showed

A job copied a shipped file with `copy2`, or renamed it, and succeeded although the new file was deleted.

Found by a review of the code for a job's files.

## The cause

A file counted as unpacked if its time matched its size.

## The fix

That time also depends on the file's path in the copy. The node and Python now share one search.

## The cost

A job that renames a shipped file needs `--discard-files`.

## The test

`test_a_job_does_not_succeed_if_a_file_that_it_wrote_is_deleted` in `tests/operations/test_submit.py`, and `tests/faults/test_receipts_for_files.py`.
