# The oldest results are not computed again once the lineage has 256 MiB

## How it showed

A deterministic task was followed by 300 tasks that each had a closure of 1 MiB. When its result's only copy was
destroyed, `get` raised a final `ObjectLostError`, although the disks had room.

## The cause

Long arguments go to the store, but functions and the tasks themselves stay in their owner's memory. Beyond 256 MiB of
those, `owner/tasks/lineage.rs` forgets the oldest tasks.

## The fix

This bug is open. [Long arguments are stored](lineage-keeps-nothing.md), but storing the rest has not been tried.
Without the limit, [the owner's memory grows](closures-piled-up-in-the-lineage.md) with every task.

## The cost

None.

## The test

`tests/known_issues/loss/oldest_lineage_is_forgotten.py`, which is expected to fail.
