# A driver never dialled the address of its node again once that node had left

## How it showed

In seed 314 a driver had moved to a second node, which said goodbye and was restarted at the same address. The first node was dead, and the
third was behind a partition. The driver dialled only those two, and had an error that is not final for as long as the partition lasted.

Found by the simulator.

## The cause

A driver dialled its own node's address again only if the link had closed with no goodbye, or if that was its first address.

## The fix

Once the link has closed, that address is tried after all the others.

## The cost

One more dial in each round that finds no other node.

## The test

`a_driver_whose_node_has_left_tries_its_address_last` in `owner/session/tests.rs`.
