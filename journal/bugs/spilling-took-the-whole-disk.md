# Spilling took the whole disk

## How it showed

A loop passed a new batch of 4 MB to each step, and wrote a checkpoint of 8 MB to the same disk of 256 MiB. Once the store had
spilled enough, the program's own writes failed with `ENOSPC`.

Found by an independent tester.

## The cause

A node wrote spill files until the file system refused one. The default folder is on the disk that everything else uses too.

## The fix

A spill file is refused, as on a full disk, if it would leave less than a tenth of the disk free, or 2 GiB if that is less
(`daemon/spill_quota.rs`). A share alone would refuse every spill on a disk of 10 TB that others had filled to 91%, with 900 GB free.
`--spill-limit` also bounds the node's files. That the batches were kept at all is [another cause](dropped-arguments-were-kept-without-limit.md).

## The cost

Up to 2 GiB of each disk, and one `statvfs` for each file. Nodes that share a disk do not see each other's writes in flight, so together they
can take that much of the reserve. A disk that was nearly full already has [a smaller reserve](nearly-full-disk-took-no-spills.md).

## The test

`tests/faults/test_spill_limits.py`.
