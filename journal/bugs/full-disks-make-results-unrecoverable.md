# Results cannot be computed again after every disk was full

## How it showed

In a run of the black-box check all five disks were full for 14 s. Afterwards a disk died, and three deterministic results
that had their only copies on it were lost for good. Each task had a large argument. In a directed case the disks were full
for a moment, and had room again before the result's node was killed.

Found by the independent tester who ran the black-box check.

## The cause

When a copy found no room on any disk, the objects that were kept only for reruns were freed, and their tasks were forgotten.
That was deliberate, and was what was left of [an earlier bug](one-full-disk-makes-results-unrecoverable.md). But the promises
allow an exhausted disk only a typed error, and not a later loss of what could have been computed again. A rerun that found no
room also spent its retries, and its result was then lost for good.

## The fix

What a rerun needs is data like any other. It stays for as long as a result needs it, and a full disk refuses the new object.
A rerun that finds no room spends no retry, and is tried again until there is some. Its waiters have an error that is not final.

An earlier fix freed the arguments, and gave each result with one copy a *spare* copy. That still lost the results whose
copies were all destroyed. Spare copies have been removed, now that no task is forgotten and every input is kept.

## The cost

No design can both free an argument and keep it. So a loop that keeps stored results of large arguments, or a chain of such
results, now gets `OutOfDiskError` once those arguments fill the disks, although all that its program still holds would fit.
Other jobs on those disks are refused too. The error names the remedy, which is `max_retries=0`. The tests called
`test_what_is_kept_only_for_reruns_gives_way_*` demanded the opposite, and have been replaced. The messages `KeepsLineage`
and `DiskFull` are gone.

## The test

`test_a_result_is_computed_again_after_every_disk_has_been_full`, `test_a_rerun_that_finds_no_room_waits_for_some` and
`test_arguments_that_fill_the_disks_refuse_new_work_until_their_results_are_dropped`. The simulator's oracle no longer excuses
any loss because a disk was full.
