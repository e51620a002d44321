# A drain's first copies went to a dead disk

## How it showed

In one run of CI, a node whose disk could not be read took 3 of a draining node's 30 only copies.

Found by CI.

## The cause

Such a node declines a copy that replaces another, and it told that by whether gossip had the sender as draining. The first pushes can arrive before
that gossip. This cause comes from reading the code, since the failure did not repeat.

## The fix

A repair says that its sender drains.

## The cost

One byte for each repair.

## The test

`test_a_drain_moves_nothing_to_a_node_that_cannot_read_its_disk`, which meets the race only by chance.
