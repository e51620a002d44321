# The retry of an unrelated call doubled a thread's items

## How it showed

An actor's background thread handled twenty items while a call with retries was running. After a crash they came back, and were handled again.
In an async or threaded actor the opposite happened: a retry missed what the call had read through `run_in_executor`.

Found by a black-box test of the fixes to the queue.

## The cause

In a plain actor every thread counted as part of the running call, and in the others none did.

## The fix

In an actor with retries, a thread reads for the unfinished call that started it, or that gave it the work through a thread pool.

**Still open** for a threaded actor's kept event loop (for a plain actor, see retried-call-missed-what-its-event-loop-read.md). An attempt put the call in the context of what it scheduled there. An asyncio task that one call had started for
all of them inherited that, and a crash doubled the other calls' items. Nothing tells such a task from a call's own, so the attempt was undone.

## The cost

Such an actor wraps `Thread.start` and the thread pools. A retry misses what its call had an older thread read by other means:
nothing tells that thread from one that works for itself, whose items must not come back.

## The test

The tests of threads in `tests/libraries/test_queue_in_actors.py`.
`tests/fixed_issues/retry_doubles_queue_items_that_a_loops_shared_task_read.py` fails with the attempt.
