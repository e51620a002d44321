# An async stream ended early after a timeout

## How it showed

A method read its stream with `wait_for(anext(it), ...)`, and asked again after a timeout. It got 7 of 60 values, and then the
stream's normal end. Asking again after a transient `ObjectLostError`, as the docs allow, took the same path.

Found by a tester, who cancelled reads.

## The cause

The async iterator was an async generator, which is finished by any exception that passes through it.

## The fix

It is an ordinary object. A fetch whose reader has gone runs on, and the next read waits for it, even through a new iterator.

## The cost

One asyncio task for each batch.

## The test

`test_an_async_read_that_timed_out_loses_no_value`.
