# An actor's death lost the large exception of its argument

## How it showed

A task raised an exception of 9 MiB, and its ref was an argument of an actor's constructor. The `cause` of the `ActorDiedError`
was an `ObjectFreedError`.

Found by a tester of [stored exceptions](large-exception-lost-its-parts.md).

## The cause

Only a failure of the kind "raised" kept its stored exception. An actor's death wraps that error, and kept nothing.

## The fix

An actor's death keeps the exception too.

## The cost

The exception is stored until the actor's handles and its calls' refs have gone.

## The test

`test_a_large_exception_outlives_the_argument_that_killed_an_actor`, in `tests/api/test_task_errors.py`.
