# After a driver's silence, its groups took each other's places

## How it showed

A driver was paused or cut off for 20 s. When it returned, a group of CPUs took the node of its group with a GPU, or a group that had never been ready took a ready one's place. The loser's tasks hung.

Found by a black-box test of placement groups.

## The cause

A creator forgot where a lost bundle had been, and let any pending group ask for whatever seemed free.

## The fix

A group whose bundles were given up first asks for the same places. Until it has, no other group of its creator asks those nodes. That alone still lost to a claim that had crossed the node's notice, so such claims are withdrawn.

## The cost

If one of its former nodes stays out of reach, the group waits 10 s before it looks elsewhere.

## The test

`tests/fixed_issues/paused_drivers_groups_take_each_others_nodes.py` and `tests/fixed_issues/waiting_group_takes_a_ready_groups_place_after_a_drivers_partition.py`.
