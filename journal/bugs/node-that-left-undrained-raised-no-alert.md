# A node that left without a drain raised no alert

## How it showed

One of two nodes was ended with SIGINT, which left every object with one copy. No alert had anything to fire on, and
`treadle status` listed no failure.

Found by an independent tester of operations.

## The cause

A loss was counted only by a node that had found it out. This node had published its own death.

## The fix

A node that hears a goodbye from its sender counts it as a loss, unless it says that a drain was finished.

## The cost

While a whole cluster is taken down, its last nodes log the deaths of the first.

## The test

`test_a_node_that_leaves_without_a_drain_is_counted_as_lost_and_a_drained_one_is_not`, in
`tests/faults/test_observing_faults.py`.
