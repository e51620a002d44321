# The rerun of a gone worker's task held a queue's items for ever

## How it showed

A worker submitted a reader and exited, and the reader's result was then lost. The rerun took items that were meant for others, and waited for an end that
never came. With 0.1.0 it failed at once.

Found by a tester of the fixes.

## The cause

The queue forgets a log when its task's owner has gone. It lends items to a rerun that it does not know, because it may have been made for that rerun.

## The fix

A queue that has ever forgotten items in that way lends none. The rerun finds it empty, and fails if it waits without a timeout.

Keeping those logs would let the result be computed again, but nobody would say when to drop them. Remembering each such task would be a leak.

## The cost

Such a result cannot be computed again, as in 0.1.0.

## The test

`test_the_rerun_of_a_gone_workers_task_fails_and_takes_no_other_items`.
