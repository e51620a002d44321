# The error for a name that was taken kept that name's actor alive

## How it showed

A program kept an `ActorAlreadyExistsError`, and dropped the first actor's only handle. The actor kept its CPU, and the
job's end killed it before it had flushed its file.

Found by an independent tester of the fixes.

## The cause

Since [handles from `get_if_exists` count](short-pause-ended-a-named-actor.md), a refused creation had such a handle too, in
a frame of the error's traceback.

## The fix

The handle is dropped before the error is raised.

## The cost

None.

## The test

`test_the_error_for_a_duplicate_name_does_not_keep_the_first_actor_alive`.
