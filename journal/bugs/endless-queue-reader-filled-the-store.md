# A task that read a queue for ever filled the store and the disk

## How it showed

Under default options, a consumer was fed 600 items of 1 MiB, with a store of 128 MiB. All 600 stayed, and 500 were spilled. With 0.1.0 none stayed.

Found by a tester of the fixes.

## The cause

The queue kept every item for the task's retry, until the task ended.

## The fix

A queue's logs have the budget that lineage has: half of the cluster's stores. An item counts with the objects whose refs it holds. Beyond the budget, once some node has used half of its store and disk together, the largest
log is cut, and keeps nothing from then on. A further attempt at that task gets `DuplicateAttemptError`, as every retry of a reader did in 0.1.0. After an
exception it reads on, since it needs none of those items.

Keeping only the newest items was rejected, because a retry would then miss the others in silence. So was a count of items, which bounds no bytes.

## The cost

A task whose log is cut cannot be retried after a crash. If its retry never asks the queue, the items count as consumed. The logs can pass the
budget by what is read in about three seconds. Objects behind a second level of refs are not counted.

## The test

`test_a_reader_that_never_ends_does_not_fill_the_store_and_its_retry_is_refused`.
