# One full disk makes results unrecoverable

## How it showed

In [the black-box check](../runs/check-after-the-fixes.md), the disks of two machines of five were full for 14 s, and a
machine lost power 11 s later. Deterministic results whose only copies it had were lost for good. In another run no disk
was full, but a node was out of file descriptors for 6 s. Results behind a later partition were not computed again.

## The cause

A node whose spills are refused sends `DiskFull` to the processes that keep lineage, and it takes a lack of descriptors
for a full disk too. Once that is urgent, the owner forgot every task that keeps an object alive, and
every inherited task. It did not ask whether that freed anything on this disk, or whether other disks had room.

## The fix

It is partly fixed. `Tasks::make_room_on_disk` now forgets only those of the owner's own tasks that may keep something on
that node. It still forgets every inherited task, and still does not ask whether other disks have room. What is left to try
is to ask for room only when a commit is about to fail for want of it.

## The cost

A brief fault on one node leaves such results with only their copies. If those are all lost, so is the result.

## The test

`test_a_full_disk_costs_no_lineage_that_keeps_nothing_on_it` in `tests/faults/test_lineage.py` shows the part that is fixed.
`tests/known_issues/loss/one_full_disk_makes_results_unrecoverable.py` is expected to fail, with and without
`--descriptors`. It does not cover inherited tasks.
