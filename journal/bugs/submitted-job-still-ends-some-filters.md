# A submitted job still ends some filters before they have finished

## How it showed

`exec > >(gzip > out.gz); server & work` succeeded, and left an empty file. So did a filter on a named pipe that needed
over three seconds, and so does any filter that needs over ten minutes.

Found by an independent tester of the fixes, and by the developer who added the wait for filters.

## The cause

A job ends all its processes, and only guesses which of them have work left. It recognises a filter by an unnamed pipe
that has no writer.

## The fix

None for these forms. [The wait for filters](submitted-job-kills-its-filters.md) covers the usual one, and its guess
already [keeps some jobs too long](here-document-keeps-its-job.md). Ending the other processes before those that read a
pipe, and counting named pipes, have not been tried.

## The cost

None.

## The test

`tests/known_issues/loss/submitted_job_ends_an_unfinished_filter.py`, which is expected to fail.
