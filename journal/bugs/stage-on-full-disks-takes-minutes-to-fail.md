# A stage on full disks took minutes to fail

## How it showed

While other jobs kept every disk full, calls of `get` for short tasks took 33 to 57 s, and succeeded once there was room. With no other job, 58 of 60 tasks whose results
fitted nowhere had no outcome after 30 s.

Found by a black-box audit of the store under faults.

## The cause

A node gives the processes that keep lineage 2 s to make room before it refuses a replica. Each attempt paid that on its own node and on its peers, even if those
processes had nothing left to free. A node starts no more of a job's tasks while several of its results wait to be saved, so those waits added up.

## The fix

Once a lasting shortage has refused replicas for 6 s, with nothing admitted and nothing freed on the disk, further replicas are refused at once. The keepers are still asked. Replicas wait again as soon as anything is admitted or freed, or none has needed room for 5 s.

## The cost

Tasks that were queued behind those waits now fail with `OutOfDiskError`, although room might have come minutes later. A job with no lineage always did.

## The test

`tests/fixed_issues/promise/stage_on_full_disks_takes_minutes_to_fail.py`.
