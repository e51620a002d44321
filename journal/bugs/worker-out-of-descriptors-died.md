# A worker that had used up its descriptors died

## How it showed

An actor opened files until it could open no more, and was then called with a value of 1 MiB. Its process exited with "a descriptor
did not arrive", and its state was lost. A local driver reads its link in the same way.

Found by the developer who fixed [the same fault in a node](node-out-of-descriptors-ended-its-workers.md).

## The cause

A large value crosses a local link as a descriptor, which the kernel drops if the receiver is at its limit. The worker took the
frame for a bad one, and a worker never outlives its link.

## The fix

A worker or a local driver peeks before it reads. If the descriptors do not all arrive, it peeks again on a new thread that has a
table of descriptors of its own, and maps the files there (`peek_aside` in `treadle-net/src/framing/unix.rs`).

As in a node, a peek's files are kept only if they belong to the bytes that were read. The first version of this fix lacked that
rule, and an independent tester showed that it then mixed up a worker's large values.

Leaving the link unread, as a node does, was rejected: an actor that leaks descriptors would never get another call. So was a reserve,
which would need 128 descriptors in every worker, and which the user's threads could take.

## The cost

Each read of a local link costs a worker or a driver a second system call, and a second copy of the bytes that came through the socket
itself. That has not been measured. A value that arrives during a shortage is copied when it is decoded or passed on.

The fix needs `close_range`, which Linux has had since 5.9, a thread, and a limit that leaves room for one batch of 64 descriptors.
Without those the worker still ends, and says that it can open no more files.

## The test

`test_an_actor_that_has_used_up_its_descriptors_takes_and_returns_large_values` in `tests/faults/test_unfit_nodes.py`, and
the test after it.
