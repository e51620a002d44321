# A resumed stage could leave the grid

## How it showed

It had not. The rest of a stage of 1 TB could have gone to some 50 of 400 nodes, with the readers following it there.

Found by reading the code for [the stormy night](../stormy-night.md).

## The cause

Only the adopted results that followed a map were counted. So a stage on the grid looked smaller in its second life, and could get the narrow share of a smaller job.
If its first few results had followed a map, it could take that map up again.

## The fix

Every adopted result with stripes counts. If the latest went through the grid, so do the rest, unless the stage has hardly begun.

## The cost

None.

## The test

`a_resumed_stage_that_had_moved_to_the_grid_stays_there_although_its_share_is_narrow`.
