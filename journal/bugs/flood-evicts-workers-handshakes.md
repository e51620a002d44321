# Idle connections of another local user killed starting workers

## How it showed

Another user held 2,200 silent connections, each from its own loopback address. Workers that started meanwhile lost
their links, and their actors failed.

Found by the independent review of a92818d.

## The cause

At its limit a node drops a handshake of the source that has the most. All callers on the Unix socket counted as one
source, and each of the stranger's addresses as another.

## The fix

Callers on the Unix socket, which only the node's user can reach, are not limited. All loopback addresses other than
127.0.0.1 count as one source.

## The cost

None.

## The test

`test_a_flood_from_loopback_addresses_evicts_no_handshake_of_the_nodes_own_user` in `tests/faults/test_false_proofs.py`,
and a unit test of `ConnectionLimiter`.
