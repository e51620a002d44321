# A result waited for its node's stalled disk although another node had come back

## How it showed

Storm 5020103298 made no progress for 30 s after all faults but the stall had ended.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The store could not take the first replica, and the only node that could was given up on just then. The commit then
waited for the disk alone.

## The fix

While the stall lasts, the first replica is offered to the other nodes every 2 s.

## The cost

None.

## The test

The staged test `a_result_that_waits_for_its_nodes_stalled_disk_goes_to_a_node_that_has_come_back`.
