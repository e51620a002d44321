# Work that was handed on was killed unseen

## How it showed

A submitted job succeeded although a chain of timers was cut short, or an executor's work, or the upload of a launcher that had exited, or that of
a call beside an endless one. So it did if a thread had written a file and ended before its node crashed.

Found by a black-box test of submitted jobs.

## The cause

The node followed only the ids that a worker had listed as a task ended, and took their end for the end of the work. Workers listed no executor, and
nothing while calls overlapped.

## The fix

Whatever ends is replaced by what it has left. A left thread announces a thread as it starts it, the node looks for a process's orphans, and it searches
for files before it takes its word back. Unfinished futures count. A call that overlaps others lists its own children and the orphans since its start.
Executors are followed where they make a work item: following `submit` missed unused pools, process pools and a method that was bound before. What a left
future starts is left too, whichever task is running.

**Still open:** a process that a thread starts after the last result, and a daemon's or an actor's thread's file, if the node crashes. A node that watched for
these could not tell them from those of a running task, whose loss must cost only time. A `daemon=True` child beside a queue still passes for a pool's.
Python kills it at exit too, and counting it would fail every job with a library's own idle pool.

## The cost

A worker scans its objects once when it first keeps a thread pool, and then notes each future and each new thread. A job that abandons work in an executor gets 75. So does one whose daemon thread
only polls through an executor, which looks the same as an upload that Python would wait for.

## The test

`tests/faults/test_receipts_for_processes.py`, and `tests/fixed_issues/upload_behind_a_launcher_dies_with_its_node_unseen.py`.
