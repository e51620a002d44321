# A rerun that times out on a future loses its result

## How it showed

A task read a saved object with `ref.future().result(timeout=3)`. Both objects were lost with one node, the rerun's wait ran out, and the
result was lost for good.

Found by an independent tester of the fixes, by reading.

## The cause

Only [Treadle's own time limits](rerun-that-meets-the-fault-is-final.md) counted as hindrances.

## The fix

Any `TimeoutError` of a rerun is a hindrance, if the rerun has left no subtask or call unfinished.

**The rest is open.** Trying again beside unfinished subtasks was built for `get`, and [took every CPU](timed-out-reruns-took-every-cpu.md).
The cure there was to wait for what the `get` had waited for, but another library's error does not say what that was. Waiting for every
subtask could last for ever, as for a generator that waits for this very reader, and cancelling them could leave a file half written.
Such an error that comes up from a subtask, or that ends a dynamic generator, is not tried again either.

## The cost

A rerun that always times out, as on a server that has gone, runs every 8 s until its ref is dropped, and its error is never final.

## The test

`test_a_rerun_that_meets_a_fault_or_a_time_limit_is_tried_again`. The open case is
`tests/known_issues/loss/rerun_that_times_out_on_a_future_is_lost.py`, which is expected to fail.
