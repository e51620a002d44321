# The loss of a large machine hid a healthy one

## How it showed

After a machine of 46 nodes was lost, a machine of 16 repaired its replicas onto itself, although a third machine was healthy.
Its own restart, 45 s later, lost them.

Found by the independent review of a92818d.

## The cause

A node that sees much silence watches a sample of 24 nodes on other machines. The dead machine filled the sample, so the node
concluded that it was isolated, and never tried another.

## The fix

The sample takes a node from every machine before it takes a second from any. A machine is given up on as a whole only on
the evidence of its own nodes. A holder that has nowhere to put a replica goes on trying further nodes.

## The cost

A node that stays isolated while it holds replicas dials eight more nodes every 15 s.

## The test

`test_the_loss_of_a_large_machine_does_not_hide_a_small_one_from_the_repairs` in `tests/faults/test_two_machines.py`. It
shows the old fault only now and then, so a unit test of the cluster component checks the sample itself.
