# A full disk kept runs that were partly freed

## How it showed

Results with many return values filled a disk, and two in every five were then freed. 35 new ones fitted, against 140 before there were runs.

Found by a tester of [merged runs](../merged-runs.md).

## The cause

A file was repacked only when over half of it was waste, however short of room the disk was. A disk also counted as full as soon as a whole run did not fit.

## The fix

Freed pieces [become holes](../trimmed-runs.md). Once a write has found the disk full, files with an eighth of waste are repacked, one whole file at a time, and no part is
refused until a write has failed after that. The runs that follow such a write are an eighth as long.

## The cost

While a file is repacked on a full disk, the store may exceed its size by that file's live parts. A refusal there comes a second later.

## The test

`test_a_full_disk_does_not_keep_results_that_share_their_blocks_with_others`, in `tests/faults/test_spill_limits.py`.
