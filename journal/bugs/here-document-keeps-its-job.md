# A here-document keeps a submitted job running for ten minutes

## How it showed

A submitted script ran `python - <<EOF`, which left a process running. `submit` did not return when the command had
exited.

Found by an independent tester of the fixes.

## The cause

The process had inherited the here-document's pipe, which has no writer, so [the wait for
filters](submitted-job-kills-its-filters.md) took it for a filter.

## The fix

None is known that does not lose output. Compare `python - <<EOF`, whose child sleeps, with a filter that has read its input
and sleeps before it tries its upload again. Each is an idle orphan whose standard input is an empty pipe with no writer. They
differ only in which process read the pipe, and Linux does not record that: `/proc/PID/io` counts all files together, and recent
kernels keep no time of the last read of a pipe.

So a rule that ends the first early also ends the second, such as one that waits only while the pipe has unread bytes or the process
uses a CPU. The job must then either succeed without its output, or fail although its filter would have finished. Both are
worse than the wait. For the same reason the job [fails at the limit](submitted-job-still-ends-some-filters.md), and says what to do.

## The cost

None.

## The test

These guesses and their tests are gone: [a job now ends with its last process](../job-endings.md). The test of that is
`test_a_job_waits_for_its_last_process_and_says_so_apart_from_its_output`, in `tests/operations/test_submit.py`.
