# A write that succeeded late hid a full disk

## How it showed

In 2 of 6 runs of the case for [slow disks](lineage-fills-a-slow-disk.md), a series of tasks got `OutOfDiskError` within a second of
the disks filling, and lineage was not asked to give way.

Found by the developer who fixed that case.

## The cause

One spill found no space, and another that was under way then succeeded. The node paused its writes, and so refused replicas, but no
longer took its disk to be full, and so did not offer to make room.

## The fix

A write that succeeds during the pause leaves the disk counted as full.

## The cost

None.

## The test

`a_disk_stays_full_although_a_write_that_was_under_way_succeeds`.
