# Futures depended on one thread

## How it showed

Every future stayed pending after a `__del__` had waited for one on the dispatching thread, or after a thread had once
failed to start. One future stayed pending if unpickling its value raised a `BaseException`.

Found by the independent review of a92818d.

## The cause

One thread fed all callbacks, and the collector can run a finalizer on any thread. That thread also took any exception
for the end of the session.

## The fix

Two threads dispatch, and only one collection runs at a time. A finalizer that asks for a future's result on one of
these threads reads the value itself. A thread that cannot be started is tried again, and whatever unpickling raises
becomes the future's error.

## The cost

A process that uses futures has one more thread, and both wake once a second.

## The test

`test_a_finalizer_may_wait_for_a_future_on_any_thread` and the two tests of failing threads and values in
`tests/api/test_reentrancy.py`.
