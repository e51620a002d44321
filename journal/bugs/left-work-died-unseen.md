# Work that a finished task had left died unseen

## How it showed

A submitted job succeeded although a task's upload was killed: by its node's crash, sometimes by a drain, or with its worker if it was a
thread or shared a `multiprocessing` queue. The scaler also took a node with such work for spare.

Found by black-box tests of submitted jobs and of the scaler.

## The cause

Only the zygote looked, after the worker's death. It cannot report a crash, see threads, or tell a pool from a child with a queue.
A worker that a drain halts kills its descendants itself, and a leaving node never judged its last workers.

## The fix

[A later design](../debts.md) has replaced this fix.

A worker lists what is left as each task ends. Its node tells the command's node before the result leaves, and is not spare meanwhile.
It takes that back only if the work ends while the worker is neither halted nor dying.

An earlier attempt failed. It only had a leaving node judge its last workers, but a halted worker left the zygote nothing to report.

**Still open:** an actor looks only when a call ends with no other running, since another may be waiting for the process.
A `multiprocessing` daemon that shares a queue still passes for a pool's.
Outside submitted jobs, the scaler does not hear of a process that a task of under 1 ms has left.

## The cost

Each task of a submitted job, and any other of over 1 ms, makes two more system calls, and one that has started a process reads `/proc`. A result waits for the command's node when the list has changed.
A job fails if its work ended less than 200 ms before a crash, or if a function leaves an idle thread that is no daemon.
A forgotten server keeps the scaler from draining its node until its worker ends. The protocol has one more message.

## The test

`tests/faults/test_receipts_for_processes.py`, and `tests/fixed_issues/shrinking_kills_a_tasks_thread_and_the_job_succeeds.py`.
