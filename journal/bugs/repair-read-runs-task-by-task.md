# A repair read runs task by task

## How it showed

On a volume of 125 MB a second, repairing a node's 1.1 GB took twice as long as from a file for each stripe, and read 3.6 times what it copied.

Found by the author of [merged runs](../merged-runs.md).

## The cause

Each stripe was loaded alone, through the widest bands. Its pieces are spread over all of its run, and the bands were often gone before the next stripe of that run was wanted.

## The fix

- Backups are not merged, so a stripe of one is a single read.
- The planner takes all the wanted stripes of a run together, and one job reads them in the file's order. It skips gaps of over 32 KiB, and uses no bands. Scrubs and the repacker read in the same way.
- Where a run has stripes from eight nodes or fewer, each node's pieces of an index lie together.

`python bench/out_of_core/repair.py --cloud-disk` took 14.3 s and read 1.63 times what it copied, against 27.9 s and 3.27 times. Writing the copies alone takes 8.4 s. The machine was busy.

## The cost

A copy from the disk starts only when half of the repair's budget is free. In the short runs of that rig's small stores the gaps are under 32 KiB, and are still read.

## The test

`stripes_that_share_a_run_are_copied_together`, in the repair planner's tests.
