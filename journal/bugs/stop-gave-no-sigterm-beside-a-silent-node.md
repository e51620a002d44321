# A stop gave no SIGTERM while the other of two nodes was silent

## How it showed

A job with an id and no retries was killed outright by `treadle stop`, and saved no checkpoint.

Found by a black-box test of the fixes to submitted jobs.

## The cause

[Tenure](replaced-life-ran-its-clean-up.md) needed a majority, since half of the nodes can start a next life. But it takes more than half to start an id again.

## The fix

A command without retries keeps its tenure with half of the nodes, provided that the tenure has not lapsed and no member has expired.

## The cost

An operator who gives the other half of a partition a majority, stops the job there and submits its id again, can have the first command get SIGTERM beside the second.

## The test

`tests/fixed_issues/promise/stop_gives_no_sigterm_while_the_other_of_two_nodes_is_silent.py`.
