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

## The cost

Such a creation takes one more round trip, with two new messages. If the owner is suspect, or does not answer in 3 s, the
handle is given unconfirmed, as before, and its actor may be about to end. The known issue
`get_if_exists_during_a_pause_gives_a_dying_actor` shows that. Waiting for such an owner was not tried. It would hold up every
such creation for the whole pause, including that of a speculative attempt whose first attempt is the owner.

## The test

`test_get_if_exists_does_not_give_an_actor_whose_end_the_driver_has_yet_to_hear_of`.
