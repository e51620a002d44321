# A drain failed while a long copy was moving

## How it showed

`treadle drain` had one object to move, which took 40 s. It failed after 30 s, and said to add a node. The node then left by itself.

Found by an independent tester of operations.

## The cause

The command looked for progress only in the bytes that were left, and those fall only when a whole stripe has arrived.

## The fix

A copy that has been under way for 15 s counts as progress, unless its target has refused the latest one that it was sent.
A copy whose link stalls is given up before that.

## The cost

A drain's report has one more field.

## The test

`test_a_drain_waits_for_one_copy_that_takes_over_half_a_minute` and
`test_a_drain_fails_if_its_long_copy_is_refused_again_and_again`.
