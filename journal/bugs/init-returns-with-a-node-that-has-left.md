# `init` returned with a node that had just left

## How it showed

A driver that connected in the last second of a drain waited 15 s in `init`, which then returned as if all were well. The
driver knew of no other node, so its job could run nothing, and never appeared in the history.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node went on welcoming drivers while it said its goodbyes. `init` took the lack of a membership for an answer.

## The fix

A node that has left welcomes no driver, so the address "auto" moves on to another local node. `init` raises
`ClusterUnreachableError` if its node never sends the membership.

## The cost

`init` also raises if its node is paused for over 15 s just after the handshake.

## The test

`test_init_raises_rather_than_return_with_a_node_that_has_just_left` in `tests/faults/test_joining.py`.
