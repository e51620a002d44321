# Tasks and the drain hung while the standard output of a node in the foreground was stalled

## How it showed

When the disk behind the node's standard output stalled, or its supervisor stopped reading, a task that printed never
ended. `treadle drain --timeout=0` then failed, and blamed a worker's futures.

Found by an independent tester of operations.

## The cause

Only a node with a launcher put a relay between its workers and their log. In the foreground a worker wrote straight to
the inherited descriptor, under a lock that the end of a task or of a worker needs.

## The fix

Every node has the relay. It writes whole lines, so that nodes which share a file do not mix theirs, and a node in the
foreground lets it finish before exiting, unless the output has stalled.

## The cost

Two more threads in a node in the foreground. Output is dropped, with a notice, when the reader takes over a second to
make room in the relay's megabyte. A node that is killed loses what the relay held.

## The test

The two tests of a node in the foreground in `tests/operations/test_logs.py`.
