# A value crossed a remote driver's link twice

## How it showed

A driver read 4.3 MB soon after it had attached, and its link carried 8.35 MB. On a slow link, the next small `get`
waited over 15 s behind the second copy.

Found by an independent tester of the fixes.

## The cause

A node sent every unacknowledged packet again at each change of a driver's gossiped state. That state also changes when
the driver is first listed, falls silent or is heard again, none of which changes its route.

## The fix

A node does so only when the driver has moved. On an unchanged route, probes find any gap, as they do for a worker.

## The cost

A packet that was dropped while a driver was silent waits for the next probe.

## The test

`test_a_value_that_is_read_soon_after_the_driver_has_attached_crosses_its_link_once` in
`tests/faults/test_slow_driver_link.py`.
