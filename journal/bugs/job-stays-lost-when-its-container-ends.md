# A job stays lost when its container ends in a partition

## How it showed

A remote driver succeeded during a partition. It was the first process of its container, so the kernel killed the
[`treadle last-report`](finished-job-was-listed-as-lost.md) that it left behind. After the heal the job stayed lost.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only the driver's machine ever knew the outcome, and nothing of Treadle's runs there any more.

## The fix

None is possible while an exit is held up for at most 12 s. No message leaves the container in that time, and no process or
file outlives it. The cluster sees exactly what it would have seen if the driver had failed, so `lost` is the only answer
that cannot be wrong.

A longer wait for the first process of a container is no fix either. It breaks the promise of 12 s, a partition may outlast any limit,
and a container may be killed while it waits. Nor can the driver report before its program has ended, since it may yet fail.

## The cost

None.

## The test

`tests/known_issues/promise/job_stays_lost_when_its_container_ends.py`, which is expected to fail.
