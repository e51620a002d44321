# A rerun that times out on a future loses its result

## How it showed

A task read a saved object with `ref.future().result(timeout=3)`. Both objects were lost with one node, the rerun's wait ran out, and the
result was lost for good.

Found by an independent tester of the fixes, by reading.

## The cause

Only [Treadle's own time limits](rerun-that-meets-the-fault-is-final.md) counted as hindrances.

## The fix

Every `TimeoutError` of a rerun is a hindrance, wherever it was raised. For a short while, only those that left no subtask running counted.
A tester then showed the loss again with a `get` in a subtask, in an actor, and with `as_completed`.

## The cost

A rerun that always times out, as on a server that has gone, runs every 8 s until its ref is dropped, and its error is never final.

## The test

`test_a_rerun_that_meets_a_fault_or_a_time_limit_is_tried_again`.
