# One SIGTERM ended a node without a drain

## How it showed

A node was process 1, as in a container, and its process group got one SIGTERM. In half of the runs it exited at once, with
status 0, and its only copies were lost.

Found by an independent tester of operations.

## The cause

The parent that reaps orphans passed the signal on to the node, which had had it already. A second SIGTERM ends a drain.

## The fix

SIGTERMs within a second of the first count as that one. Telling the senders apart would not do, because `timeout` signals
both its child and its group.

## The cost

To end a drain within its first second takes SIGINT.

## The test

`test_a_sigterm_that_a_parent_repeats_counts_once_and_a_later_one_ends_the_drain`, in `tests/faults/test_drain_handover.py`.
