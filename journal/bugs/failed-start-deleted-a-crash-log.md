# A start that failed deleted the logs of killed nodes

## How it showed

A node was killed, and `treadle up` then failed for a taken port. The killed node's log was gone. So it was when
`treadle node` failed on the old `--dir`.

Found by an independent tester of the operator's tools.

## The cause

A failed `up` cleared every dead node's folder, and a node that failed to start removed the logs in its folder.

## The fix

`up` leaves the folders of other dead nodes alone, and a node keeps the logs that it found unless it has started.

## The cost

None.

## The test

`test_a_start_that_fails_leaves_the_log_of_a_killed_node` in `tests/operations/test_logs.py`.
