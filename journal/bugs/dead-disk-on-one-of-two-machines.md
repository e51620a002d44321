# A dead disk on one of two machines refuses new objects

## How it showed

On a cluster of two machines, one disk failed every read and write. Once that machine's store was full, new objects failed with
`OutOfDiskError`, although the other machine had room.

Found by [the check](../runs/check-by-testers.md#later-runs).

## The cause

A value is saved only when two machines have it, and a machine whose disk takes no write has no room.

## The fix

**This bug is open, and no data is at risk.** Once the machine with the dead disk has filled its memory, a new object can be dealt with in
only three ways.

| Way | What it would break |
|---|---|
| Save it with one copy, or with two on one machine. | The promise that a saved value is on two machines while two can be reached. One power cut would then lose it. |
| Make its task wait. | The error for a full machine, which must come within 30 s. A dead disk may never recover. |
| Refuse it with a typed error. | Nothing but the task, which can be submitted again. |

So the typed error stays, and it says to replace a failed disk. Stopping or draining that machine's nodes ends the errors.

## The cost

None.

## The test

`tests/known_issues/promise/dead_disk_on_one_of_two_machines_refuses_objects.py`, which is expected to fail.
