# Results on a disk that could not be read were not computed again elsewhere

## How it showed

In [the black-box check](../runs/check-after-the-fixes.md), a node could not read its spilled files for 38 s. Five results with
their only copies there were computed again. One rerun was placed on that node, and `get` of it raised `ObjectFetchTimedOutError`.
A result was never computed again if it was spilled after the disk had failed, or if only its own file was unreadable.

Found by the independent tester who ran the black-box check.

## The cause

Placement knew nothing of disks. A node told the owners of a bad disk only once, and only if the whole disk had failed.

## The fix

At every tick a node works out which pieces it cannot read, and tells their owners what has changed. That covers a whole disk
and a single piece alike. While an owner computes such a piece again, it treats that node as degraded, so even a task that
prefers the node goes elsewhere if it can.

## The cost

`Unreadable` replaces `DiskStalled` and `DiskRecovered`. During the rerun, the owner's other tasks avoid the node too. A task
that can run only on that node is run again every 15 s, for as long as its result goes back to the bad disk.

## The test

The three tests in `tests/faults/test_bad_disks.py` that use `start_beside_a_disk`.
