# One bad file made good files unreadable

## How it showed

These were found by reading, and staged. A file whose reads hung came to hold all 16 of a node's threads for loads, after which
nothing on the disk could be read. A read error failed the small pieces that were loaded with the bad one. And on a dead disk, a
replica that already had many gaps was never marked as unreadable, so it was not replaced.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Readers and the inspector try a piece again for ever, and a load that hangs keeps its thread. Only damage, and not an error, had
a batch read again piece by piece. A part counted as marked once it had as many flaws as pieces, although a flaw may be for a
piece that it never had.

## The fix

A load that hangs makes way for another, since sixteen loads of one file can start before any is known to hang. A file on which
four reads hang is not read again until one ends. The daemon applies that rule, because the core would have to blame every file of a
batch. Any error has the batch read piece by piece. A part is marked
while it has any piece without a flaw. The probe that judges the whole disk prefers files that are not in doubt.

## The cost

A dead disk gets one failed read for each piece, and not for each batch. A read that hangs cannot be cancelled, so a node
may have 256 threads for loads. If they all hang, the disk counts as stalled.

## The test

`test_files_that_hang_do_not_take_the_files_that_are_read_with_them` in `tests/faults/test_bad_disks.py`,
`files_on_which_many_loads_hang_at_once_leave_the_rest_of_the_disk_readable`,
`a_file_whose_reads_hang_does_not_take_every_thread` and `a_dead_disk_has_the_pieces_of_a_part_with_many_gaps_marked_too` in the
store's unit tests, and `an_extent_that_cannot_be_read_does_not_fail_those_that_are_loaded_with_it` in `daemon/disk.rs`.
