# The registry's voters all stood for election at once

## How it showed

Found by the random scripts for published results, in one seed of 600. After the leader's node was restarted, a call on a name
failed although four of five voters ran.

## The cause

Each voter stood as soon as it heard of the leader's death, and all heard together, so each got one vote. Random timeouts should
then have parted them. But those came from the node's generator, which staged tests seed alike on every node, so ten elections in a
row were split. On real nodes, only the first would be, at a cost of 2 to 4 s.

## The fix

After a known death, the living voters stand one tick apart, in the order of their ids. Timeouts are drawn from a generator that is
seeded by the node's id.

## The cost

If the first voter stands before the others have heard of the death, or its log is behind, the election takes 250 ms longer.

## The test

`voters_that_hear_of_the_leaders_death_together_elect_another_within_a_second`, among the simulator's staged faults.
