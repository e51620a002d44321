# A borrower called a whole record lost when one stripe was out of reach

## How it showed

In seeds 20002058 and 5020015018 at d5756aa3, a worker had an error that was not final for a piece that its own node
held.

Found by the simulator.

## The cause

A borrower whose read has missed asks the owner. If the borrower's deadline passed before the owner had answered, the
borrower failed the readers of every piece of the record.

## The fix

If the health of the holders explains the miss, only the stripes that have no healthy holder are called lost.

## The cost

None.

## The test

The staged test `a_borrower_whose_deadline_passes_can_still_read_the_stripes_that_are_within_reach`.
