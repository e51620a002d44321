# Work in an actor's executor was killed unseen

## How it showed

An actor's call left an upload in an executor. It was killed with the actor, and the job succeeded.

Found by a black-box test of submitted jobs.

## The cause

Executors were judged with the threads, and an actor's threads are meant to end with it.

## The fix

[A later design](../debts.md) has replaced this fix.

A submitted job's actor follows each executor's module from its import, and notes which call gives each piece of work. What is unfinished when that call finishes counts.

**Still open:** work that a thread or a coroutine gives which outlives the call, and work that was cancelled too late. Both are how actors poll, as with
`wait_for(to_thread(queue.get), 1)`, so counting them would fail correct programs.

## The cost

Once such an actor has used an executor, each of its calls ends with one more call into Python. A result waits for the command's node when the first work is left.
A job gets 75 if a call leaves an endless loop in an executor.

## The test

`test_work_that_an_actors_call_leaves_in_an_executor_counts_until_it_is_done` in `tests/faults/test_receipts_for_processes.py`.
