# `ActorPool` skipped a result that was out of reach

## How it showed

A driver was cut off for 20 s while it read a pool's results with the documented retry loop. Each error that was not
final dropped one result.

Found by an independent tester of the clients.

## The cause

`get_next` forgot a call before it had read the value. The iterators of `map`, `util.as_completed` and
`util.map_unordered` were generators, which say that they have ended once they have raised.

## The fix

A call is forgotten only after its value or its final error has been read. Those iterators raise an error that is not
final without ending (`resumable.py`).

## The cost

An actor gets its next call only after its last result has been read.

## The test

`test_results_that_were_out_of_reach_are_given_when_they_are_asked_for_again` in
`tests/faults/test_pools_under_faults.py`.
