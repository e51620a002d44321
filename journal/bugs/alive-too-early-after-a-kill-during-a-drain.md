# A node that was killed during its drain was called alive too early

## How it showed

One machine was cut off with a driver. Another node was killed before its drain had ended, and its successor was listed
as alive although an object's only copy was out of reach. The next restart lost the object.

Found by an independent tester of the operator's tools.

## The cause

A dead node that had begun to drain was taken to have left no replica behind.

## The fix

Only a node whose own last word says that its drain was verified is excused. It says so by its incarnation.

## The cost

If that word is lost, a joining node also waits for silent drivers, as after a crash. The protocol's version is 13, for
this and the other changes to messages since 12.

## The test

`test_a_node_that_was_killed_during_its_drain_counts_as_lost` in `tests/faults/test_catching_up.py`.
