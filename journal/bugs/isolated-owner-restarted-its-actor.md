# An owner that was cut off restarted a healthy actor

## How it showed

An actor's count fell from 126 to 1 when its creator's node was cut off for 25 s, though every other node heard the
actor's node all along.

Found by the independent review of a92818d.

## The cause

The owner took any node that it had given up on to be at fault.

## The fix

While an actor's node is silent, its owner watches every node. It holds the restart back if it has also lost another
machine and no longer hears a majority and the driver, and for 10 s afterwards, because nodes come back one at a time.

## The cost

If half of the machines fall silent together, an actor on one of them waits until a majority is back or its node's death
is proved.

## The test

`test_an_owner_that_is_cut_off_does_not_restart_an_actor_that_the_others_can_hear`.
