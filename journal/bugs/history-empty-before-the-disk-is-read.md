# A restarted node said that no job had run before it had read its disk

## How it showed

While the disk under `--history-dir` stalled, `treadle jobs --all` said that no job had run, and later listed one.

## The cause

The node waited a second for the disk, and then answered from memory as if that were everything.

## The fix

The answer says whether the disk has been read, and commands warn if it has not.

## The cost

The reply to a query for records has one more field.

## The test

`test_a_node_that_has_not_read_its_disk_says_that_jobs_may_be_missing` in `tests/faults/test_job_history_handover.py`.
