# A worker that was isolated for an hour frees what its driver holds

## How it showed

In a staged test, a task returned the ref of a large `put`, and its machine was then partitioned for over two hours. The
driver read the value throughout, from the two copies on its own side. Within 5 s of the heal every copy was deleted, and
`get` gave a final `OwnerDiedError`. A ref that the worker had only lent to the driver gave `ObjectFreedError`. A pause of
the same length lost nothing.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

An owner releases the borrows of any process that it has not heard for an hour (`Borrowers::expire`), even if the owner
is the one that is isolated. The promises allow that for a borrower that was silent. This driver never was.

## The fix

The hour counts only while the owner is not cut off itself. A worker is cut off while it does not hear its driver, so a
driver's borrows never expire. A driver is cut off while it has no node, or has given up on most nodes. The same goes for refs
in transit, and for a grace period whose barrier never completes.

## The cost

A process that is cut off keeps what it has lent for as long as that lasts.

## The test

The three tests for a partition of hours in `crates/treadle-sim/tests/staged_faults/hours_of_silence.rs`.
