# A submitted job succeeded, but its compressed output was missing or cut short

## How it showed

`treadle submit -- bash -c 'report > >(gzip > out.gz)'` exited with status 0 and left no complete file. The same line
works in a terminal.

Found by an independent tester of operations.

## The cause

A shell does not wait for a process substitution. The runner sent SIGTERM to every descendant as soon as the command had
exited.

## The fix

After the command's own exit, its descendants get three seconds to finish. They get up to ten minutes while one of them
has for its standard input a pipe with no writer left, since that is a filter at the end of its work. That wait has a
limit because a forgotten server may have such an input too, and the job's output says so when the limit is reached.
`stop` and a drain's timeout cut the wait short.

## The cost

A job that leaves a server running ends three seconds later, or ten minutes later if the server's standard input is such
a pipe.

## The test

These guesses and their tests are gone: [a job now ends with its last process](../job-endings.md). The test of that is
`test_a_job_waits_for_its_last_process_and_says_so_apart_from_its_output`, in `tests/operations/test_submit.py`.
