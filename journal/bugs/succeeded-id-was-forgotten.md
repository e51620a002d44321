# A succeeded id was forgotten

## How it showed

An id ran again after 2,000 later ones. It did so too after a restart, through a node that had been silent, had a new disk, or had stopped before the
job ended. `treadle jobs ID` showed a failed first try once the history had dropped the success.

Found by a black-box test of restarts.

## The cause

Nodes kept only the latest starts, heard of each only once, and learnt nothing from a node that joined them. A node that was not yet back passed for dead.

## The fix

Successes are kept for ever, in a file that only grows. A joining node shares what its seed lacked, and a silent node is told when it is back. An unfinished
record frees its id only if some node has seen its writer end, or has that writer's disk.

**Still open:** a restarted cluster in which no disk has heard of the id. Each node there is in the very state in which a new id is promised to start.

## The cost

About 35 bytes of disk, and as much memory, on each node for every id that has succeeded. After a restart of the whole cluster, an unfinished id whose
node's disk is gone needs `treadle stop`.

## The test

The last three tests in `tests/faults/test_ids_under_faults.py`, and `tests/fixed_issues/id_that_succeeded_is_reported_as_failed_once_it_is_old.py`.
