# A full cluster waited for ever for a silent node

## How it showed

With every store and disk full, and one machine long silent, most tasks got neither a value nor `OutOfDiskError`.

Found by the independent review of a92818d.

## The cause

A push waited for any node that had not been given up on. A node that had joined later did not watch the silent node,
and so never gave up on it.

## The fix

A push watches the nodes that it waits for. This came with the choice of targets by machine.

## The cost

None.

## The test

`test_tasks_in_a_full_cluster_get_errors_although_a_node_that_nobody_watches_is_silent`.
