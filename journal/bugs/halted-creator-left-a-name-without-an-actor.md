# A task that was halted as it created a named actor left others a dead one

## How it showed

Tasks that had found an actor by its name got `ActorDiedError`, although no process had crashed.

Found by the simulator's seed 9000910644 at 9677b56d.

## The cause

A name is claimed at the driver before the constructor is submitted. A partition held the driver's answer up, the claimant's attempt was superseded meanwhile, and its worker exited. Others had been given the actor that never was.

## The fix

The driver gives a worker's actor to nobody else until the worker says that it has submitted the constructor. A worker whose program stops withdraws its claims, and the next claimant gets the name.

## The cost

One more message for each named actor. A look-up waits for a claimant that has fallen silent, until that is given up on. It then gets the actor as before, so a longer partition can still end in this error.

## The test

`nobody_is_given_an_actor_whose_creator_may_yet_be_halted_before_it_submits_the_constructor`, in `owner/actors/tests.rs`.
