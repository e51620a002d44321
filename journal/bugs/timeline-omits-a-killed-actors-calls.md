# `timeline` shows only one of a killed actor's concurrent calls

## How it showed

An actor was killed during three calls at once, and the timeline had one of them.

Found by the developer who added crashed runs to the timeline.

## The cause

When a worker's program is stopped, its node records only the oldest call that it had sent, since the others may never
have begun.

## The fix

None. [Recording the runs that end with their worker](timeline-omits-crashes-and-timeouts.md) was built, and covers one
call here. Having the worker report which calls had begun has not been tried.

## The cost

None.

## The test

`tests/known_issues/promise/timeline_omits_a_killed_actors_calls.py`, which is expected to fail.
