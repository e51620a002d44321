# A job stays lost when its container ends in a partition

## How it showed

A remote driver succeeded during a partition. It was the first process of its container, so the kernel killed the
[`treadle last-report`](finished-job-was-listed-as-lost.md) that it left behind. After the heal the job stayed lost.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only the driver's machine ever knew the outcome, and nothing of Treadle's runs there any more.

## The fix

This is open. None was found while an exit is held up for at most 12 s. No message leaves the container in that time, and no process or
file outlives it. The cluster sees exactly what it would have seen if the driver had failed, so `lost` is the only answer
that cannot be wrong.

A longer wait for the first process of a container is no fix either. It breaks the promise of 12 s, a partition may outlast any limit,
and a container may be killed while it waits. Nor can the driver report before its program has ended, since it may yet fail.

Two more were considered. A report that is left in a file has no reader, since the container's files end with it. And an exit that waits for the
heal is right in the end, but a driver cannot know that it is in a container: under `sh -c` or `tini` it is not the first process. So every driver
would have to wait, for up to an hour, for the sake of a line in the history, while its own exit status already tells its launcher the truth.

So the case is now loud. It was moved among the promises' limits for a while, and a tester moved it back to [the known issues](../../docs/known-issues.md),
since a promise is not narrowed to fit a failure. A driver that exits unheard says so on its standard error, and
`treadle jobs JOB` says that a lost job may have succeeded.

## The cost

None.

## The test

`tests/known_issues/promise/job_stays_lost_when_its_container_ends.py`. The warning is tested by
`test_a_driver_whose_container_ends_in_a_partition_says_that_no_node_knows_its_outcome`, in `tests/faults/test_job_endings.py`.
