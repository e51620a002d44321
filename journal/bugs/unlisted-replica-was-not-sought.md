# A driver that had moved called an object lost before it had searched for it

## How it showed

Seed 3000022612 at a92818d gave an error that is not final, although a node within reach had a replica.

Found by the simulator.

## The cause

The replica came from a withdrawn push, so the owner did not list it. The search for such replicas began only when the
listed holders were given up on, and after a move the deadline can pass before that.

## The fix

A driver that has moved searches as soon as every listed holder is suspect.

## The cost

One more round trip to every node in that case.

## The test

The staged test `a_driver_that_has_moved_looks_for_unlisted_replicas_without_waiting_to_give_up_on_the_listed_ones`.
