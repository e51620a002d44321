# A busy job's short tasks waited for their ration

## How it showed

A short function is promised to start within about 100 ms. With [shares by user](../user-shares.md), that of a busy job beyond its
share could wait for 1.5 s on a node of one CPU, and the docs had been given an exception.

Found by the author of the shares, and taken up by a tester.

## The cause

Such a user's extra slots were rationed to a sixteenth of the node, so each task was followed by a pause of up to sixteen times its length.

## The fix

The pause ends at the latest 100 ms after the user leaves an extra slot.

| Option | The other user's share of two CPUs, beside ten jobs of 90 ms tasks, in the unit tests' model |
|---|---|
| At most the task's estimate plus 100 ms, from its start | 0.386. On shared cores the task outlasts its estimate, and eats the pause. |
| **At most 100 ms from its end** | 0.405. It is 0.50 on one CPU, 0.45 on four, and 0.46 with tasks of 20 ms. |
| 100 ms for each job, not each user (not built) | Ten jobs would keep three extra slots full, which leaves one slot in five. |

So one user's busy jobs take turns at this pace, as all jobs always have when they outnumber the extra slots.

## The cost

The worst case above is just within the limit of 40%. [Real nodes](../runs/shares-and-stages.md) gave 0.41 to 0.57.

## The test

`a_busy_job_beyond_its_share_still_starts_each_short_task_within_100_ms`, and
`the_longest_short_tasks_leave_another_user_its_share_of_two_cpus`.
