# A cancelled task that used asyncio never ended

## How it showed

A task ran 200 coroutines with `asyncio.run`. After `cancel` it often kept its CPU for ever, and `get` waited.

Found by a black-box test of cancellation.

## The cause

The `KeyboardInterrupt` was raised inside the event loop's own code, where it lost a coroutine's wake-up. `asyncio.run` then waited for that coroutine.

## The fix

If asyncio's own code is running, the exception is raised by a callback of the loop. A coroutine that blocks is still interrupted where it is.

A black-box test of this fix found that a protocol's method could block the loop, which then never ran the callback. So a signal that is repeated after 1.5 s raises wherever the task is.

## The cost

A task that blocks its loop in that way is interrupted about 2 s late.

## The test

`tests/fixed_issues/cancelled_task_that_uses_asyncio_hangs_for_ever.py`.

In `tests/fixed_issues`: `cancel_never_reaches_an_asyncio_protocols_callback.py`.
