# The job history was ordered by the time of day

## How it showed

With 2,000 jobs in the history, the clock was set back by two hours. The next job ran, and the history did not have it.
In a second case a job succeeded, the clock was set back by a minute, and a job of the same name failed. `treadle jobs
NAME` then said "succeeded". A driver with a slow clock had the same effect.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A full table dropped the record with the least `last_seen_ms`, which is the time of day on the node that wrote it. Jobs
were listed by `origin.started`, which is the time of day on the driver's machine, and a name stands for the last in
that list.

## The fix

The history has a clock of its own (`job_history/clock.rs`), which advances steadily and never falls behind a record
that the node has. A node takes its cluster's reading as it joins, and a replica's whenever it sends records. A driver
reports its job's age, so a move or a late report does not make the job look newer.

That was not enough. A node that keeps no copy of the history learned that the clock had jumped, as it does when an old
disk brings later stamps, only after it had stamped its next job, which then counted as the oldest for good. So stamps are
provisional until a replica has answered, and move forward with the clock until then.

## The cost

Records have two new fields, and older records count as the oldest. `DriverReport` and the history's requests changed,
and a join takes one more round trip. A job on a lagging node is out of order until a replica has answered. If the clock
jumps while a node is cut off, that node's jobs from the partition count as later than the others' from before the jump.

## The test

`tests/faults/test_job_order.py`, and three unit tests in `job_history/recorder.rs`.
