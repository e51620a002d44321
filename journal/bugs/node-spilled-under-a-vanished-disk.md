# A node spilled in the open under a vanished disk

## How it showed

A further disk was unmounted. The node made a new `spill` folder in the bare mount point, which every user could read.

Found by an independent test of the fixes to disks.

## The cause

The cure for a removed `spill` folder made it again wherever its path led, with the default mode.

## The fix

It is made only on the device that first had it, and for its owner alone.

## The cost

One `stat` for each spill file.

## The test

`tests/fixed_issues/node_spills_in_the_open_under_a_vanished_disks_mount_point.py`.
