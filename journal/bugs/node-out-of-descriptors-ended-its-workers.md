# A node that could open no file ended its workers

## How it showed

While a node could open no file for 4 s, its actor returned a value of 3 MB. The actor died, and a `put` that it had lent was lost
for good. The check's seed 1909 showed the same.

Found by an independent tester of the core.

## The cause

A large value crosses a local link as a descriptor. The kernel drops that if the receiver is at its limit, and the node took the
frame for a bad one and closed the link. A worker never outlives its link.

## The fix

A node peeks at a local link before it reads. If the descriptors do not all arrive, it leaves the bytes in the socket, and tries
again every 100 ms (`treadle-net/src/framing/unix.rs`). The process is merely silent meanwhile. A reserve of descriptors was rejected,
since another thread can take them, and they do not help if the limit is lowered.

## The cost

Each read of a local link costs the node a second system call, and a second copy of the bytes that came through the socket itself.
A worker whose own code has used up its descriptors needed [another fix](worker-out-of-descriptors-died.md).

## The test

`test_an_actor_lives_on_although_its_node_can_open_no_file_when_it_returns_large_values` in `tests/faults/test_unfit_nodes.py`.
