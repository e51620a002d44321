# A damaged copy after a stall restarted a task's deadline

## How it showed

A disk stalled for 15 s and then gave a corrupt copy. A task that needed it was told after 35 s, in one run of four at d757a03a on a
busy machine.

Found by `test_a_damaged_copy_from_a_stalled_disk_does_not_start_the_thirty_seconds_again`, when it failed during other work.

## The cause

The holder said that the replica was readable again just before it said that it was damaged, and the first report ended the record's
deadline. A reader carries its own outage across that, but a task that has waited for over 10 s without a miss has none.

## The fix

If a record has no replica left within 8 s of a stall's end, its deadline counts from the start of that stall.

## The cost

If the replica was in fact read in between, a slow rerun gives its error sooner. That error is not final.

## The test

`a_stalled_replica_that_comes_back_only_to_be_found_damaged_keeps_its_deadline` in `owner/recovery/tests.rs`.
