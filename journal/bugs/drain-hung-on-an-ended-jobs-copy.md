# A drain hung on the copies of a job that had ended

## How it showed

A short job ended while one node was cut off for 3 s, and the job's own node was restarted. The first node then listed the job as
silent and kept its copies. Its drain never ended, because the other nodes declined those copies.

Found by an independent tester of operations, in runs with random faults.

## The cause

A driver that ended before gossip had listed it was only announced once, to its contacts. After that, only its own node could be asked.

## The fix

The end of every driver is gossiped, unless its node is alone.

## The cost

Each job adds an entry to the gossip, however short it was.

## The test

`test_a_node_that_was_cut_off_hears_that_a_short_job_has_ended_although_the_jobs_node_has_left`.
