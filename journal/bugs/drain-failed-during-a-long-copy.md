# A drain failed while a long copy was moving

## How it showed

`treadle drain` had one object to move, which took 40 s. It failed after 30 s, and said to add a node. The node then left by itself.

Found by an independent tester of operations.

## The cause

The command looked for progress only in the bytes that were left, and those fall only when a whole stripe has arrived.

## The fix

A copy that has been under way for 15 s counts as progress. A copy whose link stalls is given up before that.

## The cost

The command goes on waiting if a node keeps refusing a copy that takes over 15 s to send. A drain's report has one more field.

## The test

`test_a_drain_waits_for_one_copy_that_takes_over_half_a_minute`.
