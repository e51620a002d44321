# Results two folders above a job's copy were deleted

## How it showed

A task wrote `../../results/out.csv`. The job succeeded, and the node deleted the file a minute later. Found by a black-box test of submitted jobs.

## The cause

The path led out of the job's enclosure, into the folder that all jobs share. Nobody searches that, and eviction empties it.

## The fix

A copy lies eight folders deep in its enclosure, so such a path stays where the job is answerable. A path that climbs further is still missed.

## The cost

Each copy has seven more folders and watches, and its paths are 14 characters longer.

## The test

`test_a_job_fails_for_a_file_far_above_its_copy` in `tests/faults/test_receipts_for_files.py`.
