# Results beside a job's copy were deleted after its success

## How it showed

A task wrote `../results/out.csv`. The job succeeded, and its node deleted the file a minute later.

Found by a black-box test of the fixes to submitted jobs.

## The cause

The path lay in the node's cache of code, where only the job's copies were searched, and any unused folder is evicted.

## The fix

Each copy, the command's too, lies in a folder of its own, and that whole folder is searched. A path that climbs two levels is still missed. Searching the whole cache would fail other jobs, as nothing says whose a file there is.

## The cost

A copy's path is one level longer. Jobs on one node no longer share what they write in `..`.

## The test

`tests/operations/test_written_files.py`.
