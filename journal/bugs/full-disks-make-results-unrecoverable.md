# Results cannot be computed again after every disk was full

## How it showed

In a run of the black-box check all five disks were full for 14 s. Afterwards a disk died, and three deterministic results
that had their only copies on it were lost for good. Each task had a large argument. In a directed case the disks were full
for a moment, and had room again before the result's node was killed.

## The cause

When a copy finds no room on any disk, the objects that are kept only for reruns are freed, and their tasks are forgotten.
That is deliberate, and is what is left of [an earlier bug](one-full-disk-makes-results-unrecoverable.md). But the promises
allow an exhausted disk only a typed error, and not a later loss of what could have been computed again.

## The fix

None has been tried. The new object could be refused with `OutOfDiskError` instead. A loop that keeps small results of large
arguments would then fail for good on a small disk, although all that its program still holds would fit. The tests called
`test_what_is_kept_only_for_reruns_gives_way_*` demand that such a loop works. Both could be had if a result with one copy
were given a second before its lineage is freed, since the loss of a single node would then cost nothing.

## The cost

None so far.

## The test

`tests/known_issues/loss/full_disks_make_results_unrecoverable.py`.
