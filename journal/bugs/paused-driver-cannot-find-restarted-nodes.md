# A driver that was paused during a rolling restart never found its cluster again

## How it showed

A local driver saved a `put` and was paused. Each node in turn was drained, and replaced by one with a new port. From then on
every read gave an error that is not final, although both new nodes held the object.

Found by an independent tester of the commands.

## The cause

A driver dialled only the nodes that it had heard of, and the address that it was given.

## The fix

When none of those answers, and none still runs on its machine, a local driver tries the nodes in the state folder that have its key
and are newer than itself (`treadle-py/src/session/failover.rs`).
A driver on a machine with no node has only its given address, which must therefore
lead to some node, as it must for a new job.

## The cost

A cluster that is started afresh on that machine with the same key is taken for the old one, as it already was at the same ports.

## The test

`test_a_local_driver_finds_the_nodes_that_replaced_all_of_its_own_while_it_was_paused` in `tests/faults/test_driver_failover.py`.
