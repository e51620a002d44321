# The objects of a vanished node's workers linger

## How it showed

An actor returned a ref to its `put`, and its node was killed and not started again. The driver dropped the ref, and two
copies were still stored 140 s later. If the node is started again, they go within a minute.

Found by the independent tester who ran the black-box check.

## The cause

By reading, the driver inherits a worker's records only once that worker's death is proved, and only an owner deletes
copies. A node on another machine that never returns is only silent, for up to an hour. The driver's census agrees: it
had inherited nothing.

## The fix

**Still open.** No fix has been tried. The driver cannot simply delete the copies, because a creator that is only
partitioned may still hold the ref, or may have lent it. To delete safely, the driver would need the creator's earlier word that only
the driver borrows the object, and a promise to lend it no further. That is a transfer of ownership while the creator lives.

## The cost

None yet.

## The test

`tests/known_issues/promise/objects_of_a_vanished_node_linger.py`.
