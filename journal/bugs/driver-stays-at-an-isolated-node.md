# A driver stays for a minute at an isolated node

## How it showed

In storm 5050000317 at 32be98e0, a driver stayed at a node that could reach no other, although a sound node would have taken it. A
worker on that sound node had an error that is not final, 10 s after its own fault had ended.

Found by the simulator.

## The cause

A driver that leaves an isolated node and fares no better elsewhere goes back, and then stays for a minute. That minute began when
the way back was offered, and it held at whichever isolated node the driver was at, from that node's second warning on.

## The fix

The stay ends when another node than that one says that it is isolated.

## The cost

None.

## The test

`a_driver_that_was_to_go_back_to_one_isolated_node_does_not_stay_at_another`, in `owner/session/failover.rs`.
