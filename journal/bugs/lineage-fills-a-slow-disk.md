# Lineage fills a disk whose reads are slow

## How it showed

Reads took 3 s, and succeeded. A loop that held under 9 MiB on two disks of 64 MiB got an `OutOfDiskError`.

Found by an independent tester of the fixes.

## The cause

It came from [the fix for dead disks](dead-disk-cost-the-lineage-of-its-results.md). A node asked for room only once it had
read its disk, and it forgot the need after 2 s.

## The fix

The 2 s begin when the disk answers, and the replica waits meanwhile. A disk whose reads fail is not waited for, and
[costs no lineage](dead-disk-cost-the-lineage-of-its-results.md). At first, neither was one that left a read unanswered for 5 s, so reads
of 12 s still gave the error. Without any limit, a full disk whose reads hung gave no error at all, as a tester of the fixes noticed. The limit is now 20 s. The same case also showed
[a second cause](late-write-hid-a-full-disk.md).

## The cost

On a disk that is both slow and full, a replica that has no room elsewhere waits for as long as a read takes, up to that limit.

## The test

`test_lineage_gives_way_on_disks_whose_reads_are_slow`, and
`a_replica_in_need_waits_for_a_slow_disk_to_answer_and_costs_no_lineage_if_its_reads_fail_or_hang`.
Reads of over 20 s still give the error, since nothing tells them from reads that hang. That is open, and is shown by
`tests/known_issues/promise/lineage_fills_a_disk_whose_reads_take_25_s.py`.
