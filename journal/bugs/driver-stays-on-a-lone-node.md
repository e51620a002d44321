# A driver stayed on a node that could reach no other

## How it showed

In the simulator, two machines had two nodes each. One node was cut off from the other three, and its remote driver, which could
reach them, stayed with it. A task that needed the driver got a lost error after 15 s.

Found by the simulator.

## The cause

The node counted every node of its own machine as being on its side, even one that was silent, and so did not find itself in a minority.
And once a node of each machine had said that it was isolated, the driver ruled out every node of the cluster.

## The fix

A node of the same machine is on this node's side only while it answers. When no other machine is left, the driver tries the
nodes of its present machine that its node cannot reach.

## The cost

A driver with nowhere else to go keeps dialling such a node.

## The test

Seed 6000000032, which `crates/treadle-sim/tests/seeds.rs` runs.
