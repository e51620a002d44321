# A process that was just starting was killed in silence

## How it showed

A task ran `sleep 600 &` and returned, and its job ended at once. On a busy machine the job sometimes succeeded, although that process was killed.

Found by a fault test of submitted jobs.

## The cause

A process with no command line or no mappings was taken to be exiting by itself. One in the middle of `exec` has neither.
Also, the children of a process that exited while the zygote read its list were never looked at.

## The fix

Only the kernel's own flag says that a process is exiting. Otherwise the zygote reads again, and in the end counts the process as work.
It lists its children until there are no new ones.

## The cost

The zygote waits up to a second for each process that is stuck in `exec`.

## The test

`test_a_process_that_is_changing_its_program_counts` in `tests/faults/test_receipts_for_processes.py`.
