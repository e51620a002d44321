# A restarted node said that no job had run before it had read its disk

## How it showed

While the disk under `--history-dir` stalled, `treadle jobs --all` said that no job had run, and later listed one.

Found by the independent review of a92818d.

## The cause

The node waited a second for the disk, and then answered from memory as if that were everything.

## The fix

The answer says whether the disk has been read, and commands and the dashboard warn if it has not. A drain of such a node
used to succeed and take the history away, and now waits until the disk has answered.

## The cost

The reply to a query for records has one more field.

## The test

The last two tests in `tests/faults/test_job_history_handover.py`, and the test of missing jobs in
`tests/operations/test_dashboard.py`.
