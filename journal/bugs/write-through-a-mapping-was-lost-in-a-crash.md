# A write through a mapping was lost in a crash

## How it showed

An actor wrote to a shipped file through a mapping, and its node crashed. The job succeeded.

Found by a black-box test of submitted jobs.

## The cause

Such a write gives no inotify event, so the node did not search the copy before it passed the result on.

## The fix

The worker follows the times of the shipped files that it has mapped for writing. Ahead of a result it opens and closes one that has changed, which gives an event.

**Still open** are the mappings of child processes, and one that replaces another of the same size, since the worker lists them only when their total changes.

## The cost

In a submitted job that ships files, each task reads `/proc/self/statm`, and `/proc/self/maps` too if its mappings have changed.

## The test

`test_a_crash_fails_a_job_that_has_written_through_a_mapping` in `tests/faults/test_receipts_for_files.py`.
