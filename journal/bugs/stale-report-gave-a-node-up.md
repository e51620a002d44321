# A driver gave a healthy node up on a stale report

## How it showed

In storm seed 3005027244 at a92818d, a driver woke from a pause and failed a task for good. In storm seed 5011002328, a
driver moved as a partition healed, and at once called an object lost that was on the node it had left.

Found by the simulator.

## The cause

The reports that had queued up during the pause were acted on one by one, and one of them gave up on a node that had since
come back. A driver's new node may likewise not yet have heard from the old one.

## The fix

A report that lists the process itself as unhealthy was written while the process was not listening, so it makes others
suspect and no worse. The same holds for 3 s for a node that a driver has left while that node was still answering.

## The cost

After such a move, giving up on the old node takes up to 3 s longer. The deadline of waiters is unchanged.

## The test

The staged tests `a_driver_that_wakes_up_does_not_give_up_on_a_node_that_was_silent_only_while_it_slept` and
`a_driver_that_moves_as_a_partition_heals_does_not_give_up_on_the_node_that_it_has_left`.
