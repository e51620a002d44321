# A driver's lossy link delays answers for over 30 s

## How it showed

About 2 storms in 1,000 have a waiter with neither its value nor an error after 30 s. In most of them a driver's link loses
30% of its packets. Real processes have shown the same.

## The cause

Only links between nodes are judged by their progress. A driver's link counts as healthy while health reports get through,
however long its messages wait.

## The fix

A read of at most 1 MiB and 64 objects that has met a fault, which is a miss, a move or a suspect link, now fails 28 s after
its source was last good. A draining node whose links fail now also sends its drivers away. The rest is still open: a read
that has met no such fault, a large read, and a request that a worker makes of the driver. A deadline for all of them was
considered and left out, because the driver cannot tell a lossy link from a slow one that is busy with a large put, where it
would give needless errors.

## The cost

A small read that has met a fault and then takes 28 s gives an error that is not final.

## The test

The staged test `a_small_read_on_a_link_that_delivers_little_but_health_reports_fails_in_time`.
`a_request_to_a_driver_whose_link_delivers_nothing_but_health_reports_fails_in_time` shows the open part, and is expected to
fail.
