# A dead disk cost the lineage of the results that were on it

## How it showed

One disk of two refused every read and write. A put was refused, and a result whose only copy was on that disk was lost for good,
although its argument had been on the other disk too.

Found by an independent tester of the core.

## The cause

The disk seemed full, so its node asked for room, and the driver forgot the tasks that kept something there.

## The fix

A node asks for room only if it has read its disk since the need arose. An owner keeps the tasks behind a result that has no
readable copy.

## The cost

Each such need costs a read of one byte.

## The test

`test_a_dead_disk_that_seems_full_costs_no_lineage`.
