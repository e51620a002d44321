# A driver crossed a partition because its link was silent for a moment

## How it showed

In storm seed 5000000049 a `get` that had waited 42 s for slow tasks was told that an object on the driver's own node was
lost.

Found by the simulator.

## The cause

The driver's lossy link was silent for 2 s, so the driver moved to the only other node. That node had long given up on the
first, which had the only replicas.

## The fix

While its link is open, a driver moves to a node that its own node has given up on only after 8 s of silence. A link that
stays silent for longer can still give such a late error: see `lossy-driver-link-delays-answers.md`.

## The cost

A driver whose node falls silent, and whose only other nodes were out of that node's reach, moves up to 6 s later.

## The test

The staged test `a_driver_does_not_cross_a_partition_because_its_link_is_silent_for_a_few_seconds`.
