# A refused replica was not offered the room that had been made for another

## How it showed

A loop ran four tasks at a time, and held under 27 MiB on two healthy disks of 64 MiB. When what was kept for reruns had filled them,
a task failed with `OutOfDiskError` after 1.1 s. One task at a time was fine.

Found by an independent tester of the fixes.

## The cause

A commit whose first replica had been refused tried its own store again only if the disk was still full, in order to ask for room. If
room had meanwhile been made for another replica, the disk was no longer full, so the commit failed.

## The fix

Such a commit always tries its own store once more.

## The cost

When the disks really are full and no lineage is kept, each refusal comes up to a tick later.

## The test

`test_lineage_gives_way_to_several_tasks_at_once`.
