# A node that was cut off never hears that its peers have left

## How it showed

In storm 5075001736, two of three nodes were drained while the third was cut off. The third's driver still kept what it had sent them an hour
after it had dropped every ref. In seed 3077000394, two of four nodes were drained while a third was cut off, and the fourth was then restarted. Its
successor was still catching up after 150 s, since its only peer had replicas out of reach.

Found by the simulator. The first was taken for allowed, until a review of that verdict.

## The cause

No node that had heard the goodbyes was left when the partition ended. To the survivor, the nodes that left are only silent, and silence is never
taken for death. A driver that finds most nodes silent takes itself to be the one that is cut off, and lets go of nothing.

## The fix

**Still open, and no fix was tried.** The survivor cannot tell this from a partition that goes on, in which letting go would lose data. A drain could
refuse to end while any node is silent, but one dead machine would then hold up every drain.

## The cost

None.

## The test

The last two tests in `crates/treadle-sim/tests/staged_faults/stranded.rs` stage the two seeds, and are expected to fail.
