# `Executor.shutdown` returned before its futures said that they were cancelled

## How it showed

After `shutdown(wait=False, cancel_futures=True)`, a program noted the `cancelled()` futures, to do them later. Few said so yet, and that work was dropped.

Found by a black-box test of the fix that spares started calls.

## The cause

Only a call's worker knows whether it has started, and `shutdown` did not wait for that answer. A worker that spared a call sent none.

## The fix

Such a worker answers with `RunsOn`. A future's `cancelled()` waits for that answer.
At first `shutdown` itself waited, and an independent test showed a paused node to hold up `wait=False` for 15 s. Then `cancelled()` ran the callbacks, which could deadlock.

## The cost

After `cancel_futures`, `cancelled()` may take a round trip, and waits for a silent node until that is given up on.

## The test

`tests/fixed_issues/executors_unstarted_futures_are_not_cancelled_when_shutdown_returns.py`.
