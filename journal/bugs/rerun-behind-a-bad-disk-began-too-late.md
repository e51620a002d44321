# A result on an unreadable disk was computed again only after an error

## How it showed

Results with one copy on a disk that could not be read gave errors that were not final, and their reruns began only then: 20 times in
[the check](../runs/check-by-testers.md#later-runs) with seed 2001, and once with seed 2103. A result that is spilled to a disk which has
been failing for 15 s showed it every time.

Found by the black-box check.

## The cause

The owner began a rerun when the replica had been unreadable for 15 s, counted from when it was stored at the earliest. A reader's
20 s are counted from when the disk was last good. So for a replica that was stored 5 s or more after the fault, the error came first.
[A reader could also keep the rerun's CPU](reader-kept-the-cpu-that-a-rerun-needed.md).

## The fix

A replica that its holder has reported as unreadable is suspect as soon as a read misses it, if its task can be run again. That starts
the rerun, as for a silent holder. It is done once for each record, so that a task which has no better disk to go to does not run at
every miss. Results that nobody is reading still wait 15 s, so a short stall does not have a whole disk's results computed again.

## The cost

A stall of 5 to 15 s can now cause a rerun of the results that are being read.

## The test

`test_a_result_that_is_spilled_to_a_disk_which_has_already_failed_is_computed_again`, which now allows no error, and
`test_a_task_that_can_run_only_beside_an_unreadable_disk_is_not_run_again_at_every_read`.
