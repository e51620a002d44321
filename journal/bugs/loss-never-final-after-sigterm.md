# A loss never became final after every node had been sent SIGTERM

## How it showed

A driver outlived both nodes, and attached to their successors. `nodes()` listed the old ones as dead, but a lost `put` never got a
final error. With SIGKILL it did.

Found by an independent review of 0.1.0.

## The cause

A node's last message says that it is dead. A driver cannot act on that for its own node, which is its only link, and relied on its next node
to repeat the news. A new cluster has never heard of the old node, and [was not told of it](loss-never-final-after-all-nodes-restart.md)
either, because the driver already listed it as dead. The first guess, that the search for replicas was never repeated, was wrong.

## The fix

A driver acts on its old node's death as soon as it has moved.

## The cost

None.

## The test

`test_a_loss_becomes_final_after_every_node_has_been_restarted` in `tests/faults/test_joining.py`, with SIGTERM.
