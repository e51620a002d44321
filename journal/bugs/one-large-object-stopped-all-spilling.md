# One large object stopped all spilling

## How it showed

With an object of 95 MiB in its store and four empty disks of 100 MiB, a node refused results of 2 MiB with `OutOfDiskError`.

Found by a black-box test of the store.

## The cause

The store always tried its oldest part first, and took that part's failure to mean that the disks were full.

## The fix

While the disks together have room, a part that finds none is passed over, and smaller parts are spilled. It is tried again when nothing smaller is left and room is still needed.

## The cost

None.

## The test

`tests/faults/test_disk_troubles.py`.
