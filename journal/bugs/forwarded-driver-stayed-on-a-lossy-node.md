# A forwarded driver stayed on a lossy node

## How it showed

In seed 3000000209 a driver behind a forwarder stayed on a lossy node after another node had recovered, and got an error
that is not final.

Found by the simulator.

## The cause

A driver leaves out every machine on which it has met an isolated node. A forwarder had shown it such a node on each
machine, so it had no candidate, and never made the further tries that it is meant to make.

## The fix

A driver that has landed on a node which it did not dial, and that has no candidate, dials its first address again. It still
stays for a minute after eight failed moves.

This does not cover the run that showed the bug. There the forwarder picked a node that was among the candidates, so the
driver could not tell that it was forwarded. Both rules have since given way to [a simpler one](driver-stays-on-the-worst-node.md),
under which a driver leaves out no machine and always asks its first address.

## The cost

A forwarded driver may move up to eight more times while every node is isolated.

## The test

The unit test `a_driver_keeps_asking_the_other_machines_and_its_first_address_however_many_nodes_were_isolated`, which came
with that rule and replaces the first test.
