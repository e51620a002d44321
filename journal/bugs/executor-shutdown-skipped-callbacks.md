# `Executor.shutdown` returned before the callbacks had run

## How it showed

A script collected results in its futures' callbacks. After its `with` block the last results were missing.

Found by an independent tester of the clients.

## The cause

`shutdown` waited for each future's state, which is set before the callbacks are called.

## The fix

A future counts as unfinished until the thread that ends it has called its callbacks. A `shutdown` inside a callback
waits only for results.

## The cost

None.

## The test

`test_shutdown_waits_for_callbacks_but_not_from_inside_one` in `tests/libraries/test_executor.py`.
