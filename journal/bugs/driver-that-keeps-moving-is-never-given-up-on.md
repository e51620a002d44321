# A driver that keeps moving on a lossy link is never given up on

## How it showed

In storms 5060001526 and 5060002455 at 32be98e0, a worker waited for over 30 s for an answer from its driver, whose own machine was
losing packets. The driver moved to another node every 4 to 12 s, for minutes. In storm 5061002632 such a driver's own `get` had no answer.

Found by the simulator.

## The cause

A node gives up on a driver on a lossy link when a message and its answer take 15 s. Each new node began that count afresh.
So did the driver, with the time for which it had waited for a health report.

## The fix

The driver tells its node for how long its link has been lossy, and a new node counts from then. It leaves the driver 2 s for
one echo first, since the move may have left the loss behind. The driver's own count goes on in the same way.

## The cost

A watch request carries a duration in place of a flag. While a link has been lossy for 15 s or more, those who wait for its driver can
get the error that is not final 2 s after a move.

## The test

`a_worker_is_told_in_time_although_its_driver_moves_from_node_to_node_on_a_lossy_link`, among the staged faults, and the test after it.
