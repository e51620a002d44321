# A task that was paused just before it created a named actor failed

## How it showed

Its node was paused for 6 s. The speculative attempt took the name, and the first attempt then failed the task with
`ActorAlreadyExistsError`.

Found by an independent tester of the fixes.

## The cause

[An exception was ignored](short-pause-ended-a-named-actor.md) only if all the task's other attempts were stragglers.

## The fix

A straggler's exception is ignored too, while the speculative attempt is in flight.

## The cost

The exception of a task that has two attempts comes only when both have ended.

## The test

`test_a_short_pause_does_not_fail_a_task_that_is_about_to_create_a_named_actor`.
