# A job's background pipeline committed a part of its data

## How it showed

A submitted command left `producer | { gzip > new && mv new out; }` running. Only the producer was ended, so a truncated
file replaced a good one, and the job succeeded. `sleep infinity | server &` kept its job for ten minutes. And `>(gzip)`
was ended with nothing written if the server that held its pipe also read a named pipe.

Found by an independent tester of the operator's tools.

## The cause

[The wait for filters](submitted-job-still-ends-some-filters.md) took every reader of a pipe for a filter, and ended
them all at once if only such readers were left. The first two cases were regressions of that fix.

## The fix

A filter is started before what writes to it, and a pipeline's stage after. So a reader that is younger than a writer of its
pipe is ended together with that writer, and all are stopped until each has its signal. If only filters are left, the
youngest that keeps another's input open is ended first.

A later stage of a filter is a filter too. At first it was ended, which a tester of the fixes found. It is ended only
with the stage before it. The reader of a named pipe is always spared, since the command may have written to it too. If an older
process whose output is that pipe has to be ended, the job fails with status 75.

That missed a producer that was started after its reader, or that opened the named pipe itself. Such a job
[now fails too](submitted-job-succeeded-with-work-undone.md), if the producer has begun to write.

## The cost

Servers that read named pipes are ended one at a time, a second apart.

## The test

These guesses and their tests are gone: [a job now ends with its last process](../job-endings.md). The test of that is
`test_a_job_waits_for_its_last_process_and_says_so_apart_from_its_output`, in `tests/operations/test_submit.py`.
