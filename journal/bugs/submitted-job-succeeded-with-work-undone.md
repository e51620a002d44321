# A submitted job succeeded although it had ended a process in the middle of its output

## How it showed

A job had status 0 and half a file if it left a producer running for a filter that was started first. So had one that left
`report > file &` running.

Found by an independent tester of the fix for [pipelines](background-pipeline-committed-a-part.md).

## The cause

The runner judged from the order in which processes had started whether ending one lost anything, and never looked at files.

## The fix

The runner looks at what a process has open before it ends it. The job fails with status 75, and names the program, if that is a
file for writing, or if it is another process's input and the process has written anything at all. `sleep` does not count.
At first it did, so a script that logged to a file and killed its watchdog failed, which a tester of the fixes found.

**Still open** is a process that shows no sign of output: a filter that has closed its pipe and not yet opened its file, or a
producer that has not begun, or a loop that opens its file anew for each line. `(sleep 8; echo done > out) &` has just what the idle server `(sleep 600; true) &` has, so any rule
treats the two alike. Failing every job that leaves any process was built, and it cured both cases. But it broke the promise that
`submit` exits with its command's status for every job that leaves a server, even an `ssh-agent`, and four tests of that promise
failed. So it was not kept. To wait for every process instead breaks the promise that they are ended after three seconds. A notice
with status 0 would be added to output that is taken for good.

## The cost

A job that leaves `server > log &` running now fails, as does one whose server has printed anything and has the pipe of
`exec > >(tee log)`, or has inherited a lock file. Its script must end that server. In Ray such a job succeeds.

## The test

These guesses and their tests are gone: [a job now ends with its last process](../job-endings.md). The test of that is
`test_a_job_waits_for_its_last_process_and_says_so_apart_from_its_output`, in `tests/operations/test_submit.py`.
