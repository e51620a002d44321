# One machine with two names counted as two machines

## How it showed

One node advertised its machine's name and another its address. They held both copies of many values, which one power cut lost.

Found by the independent review of a92818d.

## The cause

The part of a node's id that names its machine was a hash that included the advertised host.

## The fix

The hash has only what all of a machine's nodes share: the kernel's boot id, the network namespace, and the hardware address
of the oldest network interface, which tells cloned virtual machines apart. A first fix used the host name and the default
route's source address. Those change while a machine runs, as when a VPN comes up, and one machine was then two again.

A hardware address can change too, as when the interface is bonded, and leaving it out would make one machine of cloned
virtual machines. So only the first node works the number out. Each node shows it in the name of an abstract socket, signed
with the cluster's key, and a later node takes it from there (`treadle-net/src/machine.rs`).

## The cost

Nodes of one machine that listen on different addresses no longer count as several machines. Each node keeps one more
socket. A node that cannot read `/proc/self/net/unix` works the number out for itself.

## The test

`test_nodes_that_advertise_different_names_for_one_machine_are_not_taken_for_two_machines` and
`test_a_change_of_its_network_does_not_make_two_machines_of_one` in `tests/faults/test_two_machines.py`.
