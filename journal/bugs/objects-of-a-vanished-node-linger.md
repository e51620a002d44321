# The objects of a vanished node's workers linger

## How it showed

An actor returned a ref to its `put`, and its node was killed and not started again. The driver dropped the ref, and two
copies were still stored 140 s later. If the node is started again, they go within a minute.

Found by the independent tester who ran the black-box check.

## The cause

By reading, the driver inherits a worker's records only once that worker's death is proved, and only an owner deletes
copies. A node on another machine that never returns is only silent, for up to an hour. The driver's census agrees: it
had inherited nothing.

A tester of the fixes saw the same after a worker's crash, while some other node had vanished. By reading, the driver then frees
nothing that it has inherited until a borrow barrier is complete, and a silent node holds every barrier up, since it may have been passed a ref.

## The fix

**Still open, and no fix can be complete.** Take two runs. In one, the creator drops its ref and its machine dies before any message
has left. In the other it keeps the ref, and is only cut off. Everybody else sees the same in both, and deleting the copies would lose
a saved object in the second.

A partial fix was worked out, for a creator that has said in time that only the driver has the ref. That word is void as soon as the ref
leaves the driver, which it can do unseen, inside any value that a task is given. So the driver would have to follow the refs inside
every argument, or the creator would have to withdraw its word before it confirms any borrow. It was not built, because a slip in either
deletes saved data, and it would only free some room sooner.

## The cost

None yet.

## The test

`tests/known_issues/promise/objects_of_a_vanished_node_linger.py`.
