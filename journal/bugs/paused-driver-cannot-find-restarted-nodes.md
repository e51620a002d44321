# A driver that was paused during a rolling restart never found its cluster again

## How it showed

A local driver saved a `put` and was paused. Each node in turn was drained, and replaced by one with a new port. From then on
every read gave an error that is not final, although both new nodes held the object.

Found by an independent tester of the commands.

## The cause

A driver dialled only the nodes that it had heard of, and the address that it was given.

## The fix

A local driver that knows none of its machine's nodes tries those that have its key. A first such fix
[led drivers into other clusters](driver-moves-to-another-cluster.md), so the driver now names its last node, and a node accepts
it only if that one is in its own membership, alive or dead. The dead are listed for an hour, which is as long as a silent
driver's job is kept.

**Still open** for a remote driver, and no fix is possible there. Every address that it has is gone, and it listens at none.

## The cost

There is a new greeting, `Hello::SearchingDriver`. A round of dialling that has failed tries up to two more nodes.

## The test

`test_a_local_driver_finds_the_nodes_that_replaced_all_of_its_own_while_it_was_paused`, in `tests/faults/test_driver_failover.py`.
`tests/known_issues/promise/paused_driver_cannot_find_new_nodes.py` shows what is open, and is expected to fail.
So does `a_driver_whose_only_node_loses_packets_and_leaves_finds_the_node_that_has_joined_meanwhile` in the simulator's staged faults, for a
driver that is kept from the news by packet loss.
