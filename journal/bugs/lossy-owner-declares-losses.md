# An owner on a lossy node declared healthy objects lost

## How it showed

A worker's node began to lose large packets. The driver's `wait` and `get` then failed for that worker's objects, which had copies on healthy nodes.

Found by the independent review of a92818d.

## The cause

The worker could reach no holder, and told every borrower that the objects were lost.

## The fix

An owner whose own node is degraded keeps such a verdict to itself while gossip lists a holder of each stripe as alive. It tells
the borrowers as soon as either changes. A borrower whose own read misses still asks, and is answered.

## The cost

While that lasts, a borrower learns of a real loss only by reading.

## The test

`test_a_lossy_node_does_not_declare_lost_what_others_can_read`.
