# One dead disk of several went unnoticed

## How it showed

A node had spilled 600 MiB to two disks, and one of them then failed every read. Nothing had been copied to a spare node after 50 s. With a single disk, all of it had been after 20 s.

Found by a tester of [trimmed runs](../trimmed-runs.md).

## The cause

The store judges its disks as one, and that one works while any read succeeds. So it found the dead disk's replicas one by one, by a probe every 2 s or by scrubbing at 8 MiB a second.
A terabyte would have had one copy for a day and a half.

## The fix

On a node with several folders, the daemon reads one byte in each every 2 s. If that fails it tries each file there, and the store inspects the parts of those that fail. The inspection alone
decides what is unreadable, so a false alarm costs only reads.

That was not enough at first: the new copies went to the same node, which spilled half of them to the same disk. So a disk whose probe has failed gets a file only if no other takes it.

## The cost

One small read for each disk every 2 s, and nothing with a single folder. A disk that hangs is still found only replica by replica.

## The test

`test_all_that_was_on_one_dead_disk_of_two_is_copied_again_although_nobody_reads_it`, in `tests/faults/test_bad_disks.py`.
