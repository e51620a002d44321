# Readers counted staged files

## How it showed

After a SIGTERM and a good rerun, `out/**` had 1,020,000 of 1,000,000 rows. Daft could not rewrite the folder that it read, and a step that followed a Dask write found the hidden folder.

Found by a black-box test of the writers.

## The cause

Files were staged in a folder within the output, hidden only by a leading dot, which most listings do not honour. On S3 the marker and the lists of uploads were objects.

## The fix

A staged file is a result of its task, and is in no folder. On S3 the notes are incomplete uploads too. See [the design](../writers.md#staging-in-the-store).

## The cost

Output passes through the object store, with two copies, and Daft's and Ray Data's stays there until the query ends. The driver uploads to object stores other than S3. Neither was timed.

A commit that replaces a file names it in its permit between two system calls, and on a file system without `O_TMPFILE` for the whole copy. A kill just then leaves that file until the next write to the folder.

## The test

`tests/libraries/test_writers_against_dask.py` and `check/libraries/test_ended_writes.py`.
