# Reruns that timed out left endless grandchildren

## How it showed

A task had a subtask start a task that waited for a file, and gave that 2 s. When the task was run again the file had gone. Each
try left one more grandchild, until no other task could run, even after the ref was dropped.

Found by an independent tester of the fixes.

## The cause

Such a rerun is tried again without limit. [The earlier fix](timed-out-reruns-took-every-cpu.md) had its worker wait for its own children, but only after a
`TimeoutError`, only if it held nothing but CPUs, and it never ended any of them.

## The fix

A rerun that is tried again first waits for all that its last try started, at any depth. What is still running after five minutes,
or when the result is dropped, is cancelled. So a result never has more than one try's work running.

Each task that descends from a rerun names it, and its owner tells the rerun's owner whether it has any that are unfinished
(`owner/tasks/leftovers.rs`). The wait is now in the owner, so it holds no worker and no resource, and the wait in the worker is gone.

Cancelling at once was rejected, because it cuts short a subtask that is only slow, or that gives back a lock. Waiting without limit
was rejected, because a subtask that is meant to run for ever would keep the result from being computed.

## The cost

A rerun that lacked memory or a process now waits for its subtasks too. A leftover can be interrupted while it writes. One that ignores
its cancellation keeps the rerun waiting. Threads that a rerun leaves behind are not tasks, and are not covered.

**That leak is open,** at up to one thread in 8 s. Two cures were weighed, and neither was built. Retiring the worker after such a try ends a thread
that is only slow, which may be rewriting a file that the first run had finished, and no later try would finish it either. Waiting for the thread
as for a subtask would hold up for minutes a rerun whose thread hangs on a dead connection, although its next try succeeds at once today.

## The test

`test_the_endless_grandchild_of_a_rerun_that_timed_out_is_its_only_one_and_ends_with_the_result` in `tests/faults/test_hindered_reruns.py`.
