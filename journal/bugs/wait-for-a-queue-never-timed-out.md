# `asyncio.wait_for` did not bound a wait for a queue

## How it showed

A task ran `asyncio.wait_for(queue.get_async(), 1)` while the queue's actor waited for resources. It never timed out.

Found by an independent tester of the fixes.

## The cause

A cancelled `get_async` waited without limit for one more call to the actor.

## The fix

That call is gone, because the queue need not know that an attempt has given up.

## The cost

None.

## The test

`test_a_wait_times_out_although_the_queues_actor_cannot_start` in `tests/libraries/test_queue_readers.py`.
