# One blocked pipe kept a dropped actor's files from being flushed

## How it showed

A writer with no hook was dropped in a call that was blocked on a full pipe. Its confirmed row never reached its file, and the job succeeded.

Found by a black-box test of the actors.

## The cause

One thread flushed every file in turn, and waited for ever for the lock of the pipe's buffer.

## The fix

[A later design](../debts.md) has replaced this fix.

Files on disk go first. Each pipe, socket or device then has a thread of its own, and 4 s.

## The cost

None. What a reader has not taken by then is lost, as it was.

## The test

`test_a_blocked_pipe_does_not_keep_the_files_from_being_flushed`, in `tests/objects/test_dropped_actors.py`. The first script, `tests/fixed_issues/one_blocked_pipe_keeps_a_dropped_actors_files_unflushed.py`, removes the actor's group, and so still shows [that bug](removal-cut-a-dropped-actor-short-unflushed.md).
