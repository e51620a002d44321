# Lineage fills a disk whose reads are slow

## How it showed

Reads took 3 s, and succeeded. A loop that held under 9 MiB on two disks of 64 MiB got an `OutOfDiskError`.

Found by an independent tester of the fixes.

## The cause

It came from [the fix for dead disks](dead-disk-cost-the-lineage-of-its-results.md). A node asked for room only once it had
read its disk, and it forgot the need after 2 s.

## The fix

The 2 s begin when the disk answers, and the replica waits meanwhile. A disk whose reads fail is not waited for, and
[costs no lineage](dead-disk-cost-the-lineage-of-its-results.md). A disk that has not answered after 5 s refuses the replica as
*stalled*, and not as full, just as one whose writes hang does. The replica is then offered to every node again, this one included,
until one has room or this disk answers. A late answer counts for as long as it took, so it is not missed between two offers.
The same case also showed [a second cause](late-write-hid-a-full-disk.md).

Two rules had been tried before.

| Rule | What was wrong with it |
|---|---|
| Call the disk full after 5 s, and later after 20 s. | Slower reads still gave an `OutOfDiskError` that only lineage had caused. |
| Keep the replica until the disk answers. | One hung disk held a result up although another node had room by then. |

Until a read ends, nothing tells a slow disk from a hung one. So no rule can give a *final* error on a hung disk within 10 s, and none
on a disk that answers after 60 s, unless it drops lineage for a disk that may be dead, which risks data. The documents say which of the
two holds: a stalled disk means a wait, and a transient fault is never an outcome. The store still lets go of the replica within 10 s.

## The cost

If no node has room, and a full disk that may hold lineage answers no read, the task waits for as long as that lasts, as it does for
any stalled disk. That used to give an `OutOfDiskError`. Its result is sent again every few seconds meanwhile.
[One case is still open](lineage-of-unreadable-results-fills-a-slow-disk.md).

## The test

`test_lineage_gives_way_on_disks_whose_reads_are_slow` and the two tests after it. Of the store's tests,
`a_replica_in_need_waits_for_a_slow_disk_to_answer_but_not_for_a_hung_one` has the limit of 10 s, and
`a_disk_is_called_full_only_once_it_has_answered_a_read_and_costs_no_lineage_if_that_fails` has reads of up to 60 s.
