# A job that had succeeded came back as running

## How it showed

A node joined while a job ran. Once later jobs had pushed that job out of the history, it was listed as `running` for good,
and its name meant that run in place of the latest.

Found by an independent tester of operations.

## The cause

The node that the new one displaced as a replica kept its copy, and heard no more of the job. Commands ask every node. The
copy lost to the job's outcome only for as long as some replica had that.

## The fix

A node that is not a replica drops its copies of unfinished jobs' records, once all three replicas have them. A table that has
dropped records for lack of room also refuses an unfinished record that is as old as those, which an old disk may offer.

## The cost

An unfinished job's record has no copies beyond its writer's and the replicas'. A table does not save what it has dropped.
So just after a restart of all nodes it may take such a record from an old disk, until it next drops one.

## The test

`test_a_node_that_is_a_replica_no_more_does_not_bring_back_a_job_that_has_left_the_history`, in
`tests/faults/test_job_history_handover.py`, and the unit test of a full table.
