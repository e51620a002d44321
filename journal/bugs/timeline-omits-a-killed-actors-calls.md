# `timeline` showed only one of a killed actor's concurrent calls

## How it showed

An actor was killed during three calls at once, and the timeline had one of them.

Found by the developer who added crashed runs to the timeline.

## The cause

When a worker's program was stopped, its node recorded only the oldest call that it had sent, since the others may never
have begun.

## The fix

A worker tells its node of each call that it starts beside another. The node [records
those](timeline-omits-crashes-and-timeouts.md) as well as the oldest, whether the program is stopped or its process dies. It
no longer takes the start of a call for proof that the earlier calls of another concurrency group have begun.

## The cost

One small message for each call that overlaps another, and 16 bytes for each task on a node. With 10,000 empty calls at once,
an async actor did 26,000 to 31,000 a second, against 29,000 to 35,000 before, and a threaded one 35,000 to 42,000, against
39,000 to 48,000 (three runs of each, on a busy machine).

## The test

`test_all_the_calls_that_an_actor_was_running_at_its_death_are_shown_and_its_queued_calls_are_not`, in
`tests/observability/test_timeline.py`.
