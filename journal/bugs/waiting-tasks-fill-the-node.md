# Tasks that waited for one actor each got a process

## How it showed

700 small tasks that each waited for one actor started 490 workers on 2 CPUs, and many failed with `OutOfMemoryError`.

Found by the independent review of a92818d.

## The cause

A waiting task lends out its CPU, and the node started a worker for the next queued task without any limit. A victim whose
only neighbours were waiting was taken not to fit even alone.

## The fix

`scheduler/waiting_tasks.rs` gives a job no new worker while too many of its tasks, nested at least as deeply, are waiting.
The limit rises whenever none of them has ended for a while, so tasks that wait for each other still all start. It stays low
while memory is short. A victim is retried if waiting tasks other than its ancestors held memory.

## The cost

Beyond 32 waiting tasks, or 8 for each CPU, a job's concurrency on a node grows by a quarter every 100 ms at best, and by one
task a second while memory is short.

## The test

The last two tests of `tests/scheduling/test_waiting_tasks.py`, and the module's unit tests.
