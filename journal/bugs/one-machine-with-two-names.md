# One machine with two names counted as two machines

## How it showed

One node advertised its machine's name and another its address. They held both copies of many values, which one power cut lost.

## The cause

The part of a node's id that names its machine was a hash that included the advertised host.

## The fix

The hash has only what all of a machine's nodes share: the host name, the kernel's boot id, the network namespace, and the
source address of the default route.

## The cost

Nodes of one machine that listen on different addresses no longer count as several machines.

## The test

`test_nodes_that_advertise_different_names_for_one_machine_are_not_taken_for_two_machines` in
`tests/faults/test_two_machines.py`.
