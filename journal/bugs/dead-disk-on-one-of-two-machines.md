# A dead disk on one of two machines refuses new objects

## How it showed

On a cluster of two machines, one disk failed every read and write. Once that machine's store was full, new objects failed with
`OutOfDiskError`, although the other machine had room.

Found by [the check](../runs/check-by-testers.md#later-runs).

## The cause

A value is saved only when two machines have it, and a machine whose disk takes no write has no room.

## The fix

**This bug is open.** Saving one copy instead would cure the error by risking the data, on a cluster where a second machine is within
reach. Waiting could last for ever. So the typed error stays, and it says to replace a failed disk.

## The cost

None.

## The test

`tests/known_issues/promise/dead_disk_on_one_of_two_machines_refuses_objects.py`, which is expected to fail.
