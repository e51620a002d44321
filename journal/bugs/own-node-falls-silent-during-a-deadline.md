# A waiter was told late if its own node fell silent during another node's silence

## How it showed

In storm 5020047187, a driver waited for over 30 s for a call to an actor whose node was cut off.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The driver's own link failed just before its node would have given up on the actor's node. The driver heard no verdict,
and waited 15 s more before it gave up on its own node.

## The fix

A process gives up on its own node after 8 s, if the last report had a suspect that has now not been good for 28 s.

## The cost

During two such faults, waiters for other things can have their error, which is not final, up to 7 s sooner.

## The test

The staged test `a_driver_whose_node_falls_silent_just_before_giving_up_on_an_actors_node_tells_its_waiters_in_time`.
