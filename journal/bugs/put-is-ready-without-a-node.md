# A large put was ready although its driver could reach no node

## How it showed

`wait` once reported a `put` of 40 MiB as ready while its driver could send no large packet to any node.

Found by the independent review of a92818d.

## The cause

It can happen, and it loses nothing. A driver that has given up on every node keeps the puts that it was sending in its own
memory, as it keeps small values. They are then lost only with the driver, whose job ends with it.

## The fix

Nothing was changed.

## The cost

None.

## The test

`a_put_that_reaches_no_node_is_saved_in_its_driver_and_outlives_that_node` in the simulator's staged faults.
