# A driver that was paused during a rolling restart never found its cluster again

## How it showed

A local driver saved a `put` and was paused. Each node in turn was drained, and replaced by one with a new port. From then on
every read gave an error that is not final, although both new nodes held the object.

Found by an independent tester of the commands.

## The cause

A driver dialled only the nodes that it had heard of, and the address that it was given.

## The fix

None. A local driver was made to try the nodes on its machine that have its key and are newer than itself. That was undone,
because [it led drivers into other clusters](driver-moves-to-another-cluster.md). A fix needs proof that a node belongs to the
driver's cluster, and the handshake carries none.

## The cost

None.

## The test

`tests/known_issues/promise/paused_driver_cannot_find_new_nodes.py`, which is expected to fail.
