# A stage on full disks takes minutes to fail

## How it showed

While other jobs kept every disk full, calls of `get` for short tasks took 33 to 57 s, and succeeded once there was room. With no other job, 58 of 60 tasks whose results
fitted nowhere had no outcome after 30 s.

Found by a black-box audit of the store under faults.

## The cause

A node gives the processes that keep lineage 2 s to make room before it refuses a replica. Each attempt pays that on its own node and on its peers, even if those
processes have nothing left to free. A node starts no more of a job's tasks while several of its results wait to be saved, so those waits add up.

## The fix

**Still open.** Nothing is lost, and every task ends.

## The cost

None.

## The test

`tests/known_issues/promise/stage_on_full_disks_takes_minutes_to_fail.py`.
