# Lineage fills a disk whose reads are slow

## How it showed

Reads took 3 s, and succeeded. A loop that held under 9 MiB on two disks of 64 MiB got an `OutOfDiskError`.

Found by an independent tester of the fixes.

## The cause

By reading, it comes from [the fix for dead disks](dead-disk-cost-the-lineage-of-its-results.md). A node asks for room only once it has
read its disk, and it forgets the need after 2 s.

## The fix

**Still open.** No fix has been tried. The 2 s should begin when the probe answers, and the replica should wait meanwhile. The fix for
dead disks stays, because its bug lost a saved result, and this one gives a typed refusal.

## The cost

None.

## The test

`tests/known_issues/promise/lineage_fills_a_slow_disk.py`, which is expected to fail.
