# A here-document keeps a submitted job running for ten minutes

## How it showed

A submitted script ran `python - <<EOF`, which left a process running. `submit` did not return when the command had
exited.

Found by an independent tester of the fixes.

## The cause

The process had inherited the here-document's pipe, which has no writer, so [the wait for
filters](submitted-job-kills-its-filters.md) took it for a filter.

## The fix

None. That wait was kept, because without it a job loses output and reports success, which is worse. Waiting only while
the pipe has unread bytes, or while the process uses a CPU, was considered but not built: either would end a filter that
has read everything and waits for a slow disk or server.

## The cost

None.

## The test

`tests/known_issues/hang/here_document_keeps_its_job.py`, which is expected to fail.
