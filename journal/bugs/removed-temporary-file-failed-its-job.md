# A removed temporary file failed its job when the node crashed

## How it showed

A task had a temporary file while another task ended. It removed the file, the node crashed later, and the job failed with 75.

Found by a black-box test of the fixes to submitted jobs.

## The cause

A node took back [its word of a written file](files-on-a-crashed-node-do-not-fail-their-job.md) only at its next result.

## The fix

While a file is at risk, the node reads its watches five times a second. It takes its word back after a search that finds nothing, and during which nothing changed.

## The cost

A copy that holds a written file and keeps changing is searched for up to a tenth of the time. A crash while the file exists, or just after, still fails the job.

## The test

`tests/fixed_issues/promise/removed_temporary_file_fails_a_job_when_its_node_crashes.py`.
