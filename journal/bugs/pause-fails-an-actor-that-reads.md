# A long pause fails an actor that reads meanwhile

## How it showed

An actor with default options called `get` in its constructor while the object's only holder was paused for 24 s. The actor
died for good. In a call, the error became the call's result. Nothing had died, and nothing was lost.

Found by an independent tester of the core.

## The cause

Code that lets a transient error escape is run again only if it may be retried, and by default an actor's code may not.

## The fix

This is open, and both ways out break a promise. Running the code again repeats effects that must happen at most once.
Keeping the `get` waiting breaks promise 4, by which it has its bytes or an error within 30 s. Set `max_restarts` and
`max_task_retries`, or get the ref again in a loop.

## The cost

None.

## The test

`tests/known_issues/promise/pause_fails_an_actor_that_reads.py`.
