# Three leaks after overlapping faults

## How it showed

Storm seeds 3005022944, 3005027904 and 3005014869 at a92818d still kept a task, a replica or a record an hour after the last
ref was dropped.

Found by the simulator.

## The cause

A task that was tied to an expired node stayed queued although nobody wanted it. A replica that arrived just after its job
had ended was stored under no job. And the last node of two cannot expire the other, so every borrow barrier failed, and
each dead borrower's refs were kept for a further hour.

## The fix

Such a task is dropped once nobody refers to its result. Such a replica is declined. A barrier leaves out a node that has
been silent for an hour, whether or not it has expired.

## The cost

A task that nobody refers to does not run if its node comes back after more than an hour.

## The test

The staged tests `a_task_that_is_tied_to_a_node_that_has_expired_is_kept_only_if_its_result_is_wanted`,
`a_replica_that_arrives_after_its_job_has_ended_is_not_kept` and
`a_node_that_has_been_silent_for_an_hour_does_not_delay_freeing_what_a_dead_borrower_had`.
