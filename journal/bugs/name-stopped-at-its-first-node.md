# A name with several addresses stopped at a frozen node

## How it showed

`init("treadle:7400")` failed after 10 s while two of the three nodes behind that name were healthy.

Found by an independent review of 0.1.0.

## The cause

The next address was tried only if TCP failed. A frozen node's kernel accepts connections, and a joining node holds a driver's handshake.

## The fix

Whole handshakes are raced, as in RFC 8305, each with a head start of 1 s. Trying them in turn would cost 10 s for each bad node.
The greeting of a driver that is moving is sent to only one node, since two that accepted it would both claim the driver.

Two variants still failed after that. A node that is joining answers a command at once, so `status` showed an empty cluster and
`submit` failed. A command now goes on to the name's other nodes. And a node that was told to join such a name could reach itself first, and
silently started a cluster of its own. It now tries, and later greets, each address of the name.

## The cost

A node that takes over a second to answer may be greeted and then dropped.

## The test

`a_name_leads_to_its_first_healthy_node` in `treadle-net`, and
`test_a_name_for_several_nodes_leads_past_those_that_are_frozen_joining_or_the_caller` in `tests/faults/test_same_names.py`.
