# A large value kills a small node that relays it

## How it showed

A node of 512 MiB was the only way round a partition between a reader and the holder of 700 MiB. The kernel killed it.

## The cause

A piece crosses the network in one frame, and a relay takes in a whole frame before it passes that on. Only the two ends
reserve memory.

## The fix

This is still open, and no fix has been tried. A relay cannot refuse a frame, because its channel would send it again for
ever. Channels would have to cut large messages into packets, and join them at the far end.

## The cost

None so far.

## The test

`tests/known_issues/loss/large_relayed_value_kills_a_small_node.py`.
