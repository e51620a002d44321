# A short pause failed a reader that had asked for a queue's size

## How it showed

A task asked for the size and then waited in `get()`. After a pause of 5 s it failed with `DuplicateAttemptError`.

Found by an independent tester of the fixes.

## The cause

Both attempts had learnt the size, so each kept the other from taking.

## The fix

The queue no longer keeps track of which attempts have asked. An attempt that takes an item
[is claimed at its owner](queue-gives-items-to-a-losing-attempts-child.md), so no other can win.

## The cost

None beyond that of the claim.

## The test

`test_a_reader_that_runs_twice_at_once_gets_every_item`, whose reader asks for the size first.
