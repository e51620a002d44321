# A replaced actor ended an actor that its lent task was using

## How it showed

An actor returned the ref of a running task that had the handle of the actor's helper. The actor was replaced during a
pause. The old instance stayed for the task but ended the helper, so the task failed with `ActorDiedError`.

Found by an independent tester of the fixes.

## The cause

What a needed task depends on was taken to be its inputs and its target, and not the handles in its arguments.

## The fix

It now includes the refs inside its arguments and its inputs, and what the actors among those have refs to.

## The cost

Such an actor keeps its resources until the task ends.

## The test

`test_an_actor_that_was_replaced_keeps_the_actors_that_a_needed_task_was_given`.
