# Both sides of a long partition forgot each other

## How it showed

Five nodes were parted into three and two, and two more were started on the smaller side. When the partition healed
after two hours, the sides stayed two clusters for good.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The larger side stops dialling a node that has been silent for two hours, and counts on the smaller side to come back.
But both sides can take themselves for the larger: one may have grown, and a node that nobody on a side watches stays
listed there as alive.

## The fix

No count can settle which side is the larger, so nothing depends on that any more. A node goes on dialling the gossip
neighbours that it has forgotten, until each answers or is proved dead (`node/cluster/lost_neighbours.rs`). A neighbour
that answers is sent the whole membership.

## The cost

A node dials up to 16 addresses of vanished machines, each about every 2 s, for as long as it runs.

## The test

`two_sides_that_have_forgotten_each_other_meet_again_when_the_partition_heals` in `staged_faults/partitions.rs`.
