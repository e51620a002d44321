# A task's concurrent reads of a queue were served out of order

## How it showed

A task gathered 20 `get_async` calls, and got the items in another order.

Found by an independent tester of the fixes.

## The cause

Each call waited for a [claim](queue-gives-items-to-a-losing-attempts-child.md) of its own, and later calls needed none.

## The fix

One reader's calls pass through a lock, in order.

## The cost

None.

## The test

`test_a_tasks_concurrent_reads_are_served_in_order`.
