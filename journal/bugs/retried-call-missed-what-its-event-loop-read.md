# A retried call missed what it had read on a kept event loop

## How it showed

A plain actor's call read a `Queue` with `run_coroutine_threadsafe` on a loop that the constructor had started. After a crash, those items were gone.

Found by a black-box test of the fixes to the queue.

## The cause

The loop's thread is older than the call, so what it read was in no call's ledger.

## The fix

Each call that may be retried is put in its thread's context, which asyncio copies for whatever is scheduled from there. No method of asyncio is wrapped.
That note counts only while its call is the one on the main thread. No other call can finish meanwhile, so no item that comes back has been returned by another.

**Still open** in a threaded actor. There a call may start a coroutine that reads for all calls, and an earlier attempt doubled the others' items.
It is also open for a thread or a coroutine that is older than the call, which nothing tells from one that works for itself.

## The cost

A context variable is set for each such call. If a call starts a background coroutine and then crashes, the retry's coroutine is given the same items, as a thread is.

## The test

`tests/fixed_issues/retried_call_misses_items_read_on_its_actors_event_loop.py`, and the tests of event loops and coroutines in `tests/libraries/test_queue_in_actors.py`.
What is open: `retried_call_misses_items_read_on_a_threaded_actors_event_loop.py` and `retried_call_misses_items_read_by_an_older_thread.py` in `tests/known_issues`.
