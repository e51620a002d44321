# The lineage of results that cannot be read fills a slow disk

## How it showed

Four small results kept 12 MiB of arguments on two disks whose reads took 25 s. The 17th new result got an `OutOfDiskError`, although 20
fit when reads take 3 s. Reads of 17 s did the same. Nothing was lost.

Found by an independent tester of [the fix for slow disks](lineage-fills-a-slow-disk.md).

## The cause

A trace showed that the arguments were never freed, and that no deleted file was still open. By reading, the small results had been
spilled to the same disks, and so had no copy that could be read in time. An owner
[keeps the tasks behind such results](dead-disk-cost-the-lineage-of-its-results.md) even when it is asked for room.

## The fix

**This bug is open.** Forgetting those tasks would cure the error at the risk of the results, just when their disks look about to fail.

Since lineage has [budgets](../lineage-budgets.md), it shows less often. With arguments that were passed by value it showed in none of 2 runs, probably because
their owner then serves its own copy. With puts that are within the budget it showed in 4 of 6, since the small results may be computed again just in time.
A script that tried six times once passed in CI, so a staged fault was added.

That script later went wrong in two ways. Six tries of 77 to 160 s could outlast a script's limit. And it asked for 19 results, although only 18 fit now even on disks that are not slowed, so its
control failed in every run and a cure would not have shown. It now asks for 18, and first fills the disks until the very next result needs the puts' room. That leaves no time to compute the small results again.

| Results before the reads slow down | A read takes | Runs that had the error |
|---|---|---|
| 10 | 50 s | 4 of 6 |
| 13 | 25 s | 5 of 6 |
| **14** | **25 s** | **36 of 36** |
| 14 | 3 s | 2 of 8, on a loaded machine. These were not traced. |
| 14 | No longer than usual | 0 of 10 |

## The cost

None.

## The test

`lineage_gives_way_on_a_full_disk_whose_reads_are_very_slow`, a staged fault that is expected to fail. It first checks that the put is freed if reads work.
`lineage_of_unreadable_results_fills_a_slow_disk.py` shows it on real nodes, and its mark is strict again.
