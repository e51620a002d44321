# Calls to a detached actor were lost in silence when their script ended

## How it showed

A script called `log.add.remote(...)` and ended with status 0. Small calls to a running actor usually ran. But 0 of 100 calls of 90 kB did, and nor did a call that had a ref or a large argument,
or that followed the actor's creation.

Found by a tester who wrote scripts that do not wait.

## The cause

A job's end drops its unsent calls and its objects. That had been harmless, since the actor ended with the job too.

## The fix

`shutdown` waits for the driver's calls through proxies that are unsent, or that need its objects. After 25 s with no progress it says that a last call may be lost.
Waiting for every call was rejected: `service.run_for_ever.remote()` is a usual last line, and needs nothing more once it is sent. The unsent calls of a job's workers are still dropped.

## The cost

One look at an empty map for a job with no such actor. A call that takes a ref and runs for over 25 s gets a needless warning, since its owner does not know that it has started.

## The test

`test_calls_that_nobody_has_waited_for_run_although_their_job_ends` in `tests/actors/test_detached.py`.
