# Drains and rolling restarts lost the job history

## How it showed

A drain just after a join left 352 of 1,000 jobs, a drain beside a paused node erased a finished job, and a rolling
restart with empty disks left 128 of 1,900. Every command reported success.

Found by the independent review of a92818d.

## The cause

The core knew nothing of job records. A node that left gave them one second and ignored failure, and a new node was
ready before it had any. Records also moved only 32 at a time, with a pause for the disk after each batch.

## The fix

The daemon tells the core which of the history's replicas have all of its records. A holder answers a node that is
catching up, and a draining node leaves, only once every current replica has them. For a drain the replicas must say so
again, and a draining replica refuses, so nodes that drain together cannot rely on each other. A drain now ends
submitted jobs at its timeout and before it leaves, so their last records are handed over too. Batches hold a megabyte.

## The cost

A drain waits for a silent node if no other could take the history, and the command then fails after 30 s. A node that
joins a cluster in which a job has run now catches up. `DrainReport` and the replies about job records changed.

## The test

The tests of drains and of the rolling restart in `tests/faults/test_job_history_handover.py`, and the unit test in
`node/replicator/job_records.rs`.
