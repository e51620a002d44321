# A reader whose first try never reached the queue won with nothing

## How it showed

A node was cut off for 7 s before its task first asked a queue. The wait timed out, and the attempt returned no items and won,
although a second attempt had taken 40.

Found by an independent tester of the fixes.

## The cause

Only an attempt that the queue had heard from kept others from taking.

## The fix

The queue no longer keeps track of which attempts have asked. An attempt that takes an item
[is claimed at its owner](queue-gives-items-to-a-losing-attempts-child.md), so no other can win.

## The cost

None beyond that of the claim.

## The test

The case "never asks" of `test_an_attempt_that_has_no_items_does_not_win_against_one_that_has`.
