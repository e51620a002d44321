# Two faults around a driver's move count as one

## How it showed

In storm 5034003248 at 2f53c228, a driver's node lost packets for 10 s. The driver moved, and its new node began to lose packets
0.3 s later. After 5 s of that, a worker's `get` of one of the driver's objects had an error that is not final.

Found by the simulator.

## The cause

The reader's node did not hear from the driver between the two faults, so it dated the driver's silence from the first, and gave up
on it after 15 s.

## The fix

**Still open**, and none has been built. A move cannot simply begin the count again, since waiters must hear within 30 s of the
first fault, however many follow.

## The cost

None yet.

## The test

`a_short_fault_of_the_node_that_a_driver_has_just_moved_to_is_not_added_to_that_of_the_node_which_it_left`, among the staged known
issues. It uses partitions in place of packet loss, with no gap between them.
