# A worker that was isolated for an hour frees what its driver holds

## How it showed

In a staged test, a task returned the ref of a large `put`, and its machine was then partitioned for over two hours. The
driver read the value throughout, from the two copies on its own side. Within 5 s of the heal every copy was deleted, and
`get` gave a final `OwnerDiedError`. A ref that the worker had only lent to the driver gave `ObjectFreedError`. A pause of
the same length lost nothing.

## The cause

An owner releases the borrows of any process that it has not heard for an hour (`Borrowers::expire`), even if the owner
is the one that is isolated. The promises allow that for a borrower that was silent. This driver never was.

## The fix

None has been tried yet. A driver's borrows need never expire, since its hour of silence ends the whole job. Another
borrower's hour could count only while the owner's node is on the larger side, as a node's does.

## The cost

None so far.

## The test

The two tests for a partition of hours in `crates/treadle-sim/tests/staged_faults/hours_of_silence.rs`, which are expected
to fail.
