# A result waited for a stalled disk although another node had found room

## How it showed

Seed 20014202 at d5756aa3 made no progress for 30 s.

Found by the simulator.

## The cause

One node refused a replica because its disk was full, and the only other node had a stalled disk. The push waited for
the stalled disk, and never asked the first node again.

## The fix

Each time that a push meets a stalled disk, the nodes that were full are asked again after the same pause.

## The cost

During such a stall, a replica is offered to the full nodes again every 2 s.

## The test

The staged test `a_put_that_waits_for_a_stalled_disk_goes_to_a_full_one_that_has_found_room`.
