# The scaler removed the last node of the second zone

## How it showed

With two fixed nodes in one zone and a pool in another, the pool shrank to nothing although the driver held `put`s. The loss of one zone would then have lost them.

Found by a tester.

## The cause

The scaler kept two nodes for stored objects, but did not look at zones.

## The fix

While anything is stored, it keeps two zones if it has two.

## The cost

One idle machine, for as long as anything is stored.

## The test

`stored_objects_keep_a_node_in_a_second_zone`
