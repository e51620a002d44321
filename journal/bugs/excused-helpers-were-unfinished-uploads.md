# Excused helpers were unfinished uploads

## How it showed

A submitted job succeeded although an upload was killed, if its `kill` was an exit hook, or if a constructor had started it and the restart started any process.

Found by a black-box test of submitted jobs.

## The cause

Both were taken as signs of an idle helper. But an earlier hook may wait for the process, a crash comes before any hook, and a second run of a
constructor need not repeat the work of the first, even with the same command.

## The fix

Both excuses are deleted.

## The cost

A job with a helper that really is idle gets 75 again.

## The test

`test_a_restart_excuses_no_process` and `test_an_exit_hook_excuses_no_process` in `tests/faults/test_receipts_for_processes.py`.
