# An interrupted drain reported success

## How it showed

A node got SIGINT while 10 MiB of its copies had not moved. `treadle drain` said that it had left, and exited with status 0,
although every object now had one copy. A script that went on to the next machine would have lost them.

Found by an independent tester of operations.

## The cause

The command failed only if the node's last report listed only copies or needed workers. The report did not say why the node had left.

## The fix

The report says whether the drain was verified to its end, and the command fails unless it was.

## The cost

`DrainReport` has a new field.

## The test

`test_a_drain_fails_if_its_node_is_interrupted`, in `tests/faults/test_drain_handover.py`.
