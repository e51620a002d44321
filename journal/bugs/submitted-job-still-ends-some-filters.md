# A submitted job succeeded although it had ended a filter

## How it showed

`exec > >(gzip > out.gz); server & work` succeeded, and left an empty file. So did a filter on a named pipe that needed
over three seconds, and so did any filter that needed over ten minutes.

Found by an independent tester of the fixes, and by the developer who added the wait for filters.

## The cause

[The wait for filters](submitted-job-kills-its-filters.md) recognised one only by an unnamed pipe that had no writer. All
other processes were ended together, and the job kept its command's status whatever had been ended.

## The fix

A filter is now a process that has a pipe for its standard input, or that reads a named pipe. The other processes are ended
first, so that they let go of its pipe, and the filter then finishes as it would in a terminal. If one still has to be ended at
the limit, the job says so and fails with status 75.

**Still open** is a filter that has closed its pipe, and has not yet opened its file. [A later entry](submitted-job-succeeded-with-work-undone.md)
says what was tried.

## The cost

A job that leaves both a server and a filter ends up to four seconds later. A server that
[looks like a filter](here-document-keeps-its-job.md) now fails its job after the ten minutes, and one that reads a named pipe
which no process of the job writes looks like one. The first version
[mistook a pipeline's stages for filters](background-pipeline-committed-a-part.md).

## The test

These guesses and their tests are gone: [a job now ends with its last process](../job-endings.md). The test of that is
`test_a_job_waits_for_its_last_process_and_says_so_apart_from_its_output`, in `tests/operations/test_submit.py`.
