# An input with an actor's handle inside is not kept for reruns

## How it showed

A deterministic task with `copies=1` was given a large argument that had a living actor's handle inside. When the result's
node was killed, `get` raised a final `ObjectLostError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A finished task keeps no actor alive, because a program counts on an actor's end to free resources. An object keeps the refs
inside it alive, so the task cannot keep that input either.

## The fix

The task keeps a *weak* ref to such an input. A weak ref is counted like any other, under an index of its own, so it travels
through the same protocol. When an object has only weak refs, its owner exchanges the refs inside it for weak ones. That goes on
from owner to owner, and a weak ref to an actor is what a handle from `get_actor` already was. A worker can now also leave a task
with a handle among its arguments to the driver.

## The cost

Such inputs take up the store. An actor that was held only through such an object ends a tick later for each object on the way.
A rerun may be given the handle of an actor that has ended, and its result is lost if it needs that actor's answer.

## The test

`test_a_result_is_computed_again_from_an_input_that_has_an_actors_handle_inside` and
`test_a_result_is_computed_again_after_the_end_of_an_actor_whose_handle_its_task_did_not_need`.
