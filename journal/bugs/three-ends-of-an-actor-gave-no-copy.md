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
those of the dead worker's tasks that were given one of that worker's actors, and what was made from them.

**The handle from a call's result** was left to [a later rule](../two-sound-copies.md). Two attempts counted it as one that was found by name. Counting every handle from `get` made
`test_a_result_is_computed_again_from_an_input_that_has_an_actors_handle_inside` run out of disk. Counting only those read after a call had returned refs
closed two of three cases, but also changed jobs with default settings: a generator that had a `Queue` from a call kept an item that used to be freed, and
`test_an_item_that_cannot_be_repeated_beside_its_running_generator_is_computed_afterwards` failed. That was undone, since the bug needs `copies=1` and gives an error.

## The cost

Those results take the room of one more copy.

## The test

`item_gets_no_copy_if_its_actor_ends_during_a_pause.py` and `actor_that_dies_with_its_creator_gets_its_user_no_copy.py` in `tests/fixed_issues`, and the last
test of `tests/faults/test_doubtful_reruns.py`.
