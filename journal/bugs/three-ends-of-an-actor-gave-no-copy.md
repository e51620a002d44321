# Three ends of an actor gave its users' results no further copy

## How it showed

A result with `copies=1` was lost with one node, long after the end of an actor that its task had called. That happened if the result's node was
given up on as the actor ended, if the actor died with the worker that had submitted the task, or if the task had the handle from a call's result.

Found by a black-box test of the fix for results that rest on actors.

## The cause

A holder that was given up on was not asked, and nothing asked it later. A worker that crashes reviews nothing, and the driver did not review
what it inherited. A task's owner sees only the handles among its arguments.

## The fix

The owner notes each copy that it could not ask for, and asks when the holder's silence is over. When the driver inherits a result, it copies
those of the dead worker's tasks that were given one of that worker's actors, and what was made from them. Once a subtask or a call has returned refs to a task, a handle
that it reads from any object counts as one that was found by name. The first version counted every handle from `get`. A task that had its handle inside
an argument's object then needed a second copy, and `test_a_result_is_computed_again_from_an_input_that_has_an_actors_handle_inside` ran out of disk.

**One case is open.** A task that passes a call's ref to a subtask never sees the handle inside, and for the subtask it is an argument.
To count every handle in an input would give two copies at once to tasks whose owner does see the actor, and such copies have made a healthy job run out of disk.

## The cost

A task with `copies=1` that uses a handle from a call's result needs room for two copies of its result.

## The test

`item_gets_no_copy_if_its_actor_ends_during_a_pause.py`, `actor_that_dies_with_its_creator_gets_its_user_no_copy.py` and
`actor_from_a_registry_gets_its_user_no_copy.py` in `tests/fixed_issues`, and the last two tests of `tests/faults/test_doubtful_reruns.py`.
