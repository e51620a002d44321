# A nearly full disk took no spills

## How it showed

On a disk with less than a tenth free, and less than 2 GiB, a job that needed to spill a few MiB failed with `OutOfDiskError`. It had worked before
[the reserve](spilling-took-the-whole-disk.md). A laptop or a CI runner with 1.5 GB left is such a disk.

Found by a tester.

## The cause

The reserve depended only on the disk's size.

## The fix

The reserve is also at most a quarter of the most room that the node has seen, at its start or at any spill (`daemon/spill_quota.rs`).

A share of the room at each moment would shrink as the spills grew, until they had the last byte. Adding the node's own files to that room
cures this for one node, but each further node on the disk would take most of what the others had left.

## The cost

A node that is started on a disk which other nodes have filled to their reserve may take three quarters of that reserve.

## The test

`test_a_disk_that_had_less_than_a_tenth_free_takes_spills_and_keeps_a_quarter_of_its_room`.
