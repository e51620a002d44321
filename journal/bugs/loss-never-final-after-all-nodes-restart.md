# A loss never became final after every node had restarted

## How it showed

A driver outlived both nodes, and attached to their successors. Its `get` of an object that had gone with them gave an
error that was never final.

Found by the independent review of a92818d.

## The cause

Only nodes prove a node dead, by finding another at its address, and the new nodes had never heard of the old ones.

## The fix

A driver that has moved tells its node of any node that it knew at the address of a new member. The node lists it as
silent and dials it, which proves it dead in the usual way.

## The cost

There is a new message, `RecallMember`.

## The test

`test_a_loss_becomes_final_after_every_node_has_been_restarted` in `tests/faults/test_joining.py`.
