# `get_if_exists` gave the handle of an actor that had just ended

## How it showed

Three processes kept getting one named actor, calling it and dropping it. About 1% of the calls failed with `ActorDiedError`.

Found by an independent tester of the fixes.

## The cause

The driver keeps the names, and hears of an actor's end after its owner has decided on it. The owner could also see the last
handle dropped before it heard of the new one.

## The fix

A creation that finds its name taken registers its handle with the actor's owner, and then asks that owner whether the actor
lives. If it does not, the creation frees the name and claims it again.

At first a creation did not wait for an owner that was suspect, so a pause still gave a dying actor. `get_if_exists` now waits, and
any creation gives an error that is not final once the owner has been given up on.

## The cost

Such a creation takes one more round trip, with two new messages, and is held up while the actor's owner is paused, for 3 s
or, with `get_if_exists`, for the whole pause. So
`test_a_short_pause_does_not_fail_a_task_that_creates_a_named_actor` now has the second attempt get that answer after the pause,
while the first attempt is still running.

## The test

`test_get_if_exists_does_not_give_an_actor_whose_end_the_driver_has_yet_to_hear_of` and
`test_get_if_exists_does_not_give_an_actor_that_its_paused_creator_is_about_to_end`.
