# Scrubbing read each run again for every batch

## How it showed

Two idle nodes held a spilled shuffle of 600 x 300 x 2 KiB, in stores of 128 MiB. Once its replicas were old enough to be
scrubbed, the nodes read 51 MiB a second between them, where the manual promises 8 each.

Found by a tester of [merged runs](../merged-runs.md).

## The cause

A part's pieces are spread over all of its run, so reading one part reads most of the run. A batch was 4 MiB of parts in the
order of their tasks, and so of several runs, whose bands had gone by the next batch. The pace counted only the bytes verified.
The waste grows with the size of a run, which was 16 MiB here and can be 128.

## The fix

A batch that begins in a run takes that run's other parts too, from among the next 2,048 in the queue. The same nodes then read
16 MiB a second. A run may still be too large for the bands' room, so the background pass also rests nine times as long as each
batch took.

## The cost

A pass over a slow disk takes longer, so damage there is found later. The checks before a drain do not rest.

## The test

`a_batch_takes_a_whole_run_and_a_slow_one_is_followed_by_a_rest`, in `scrub_planner.rs`.
