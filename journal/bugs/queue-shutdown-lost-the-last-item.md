# A graceful shutdown of an empty queue lost the last item

## How it showed

The driver shut a queue down once it was empty. The consumer was still unpickling the last item, and its `get` raised `ActorDiedError`.

Found by a black-box test of the fixes to the queue.

## The cause

A get had gained a second call, and `shutdown` waited only for the calls that were running.

## The fix

`shutdown` first waits, within its grace period, for the gets that have been sent their items.

## The cost

One more call in a graceful shutdown. After `force=True`, or beyond the grace period, such a get still raises.

## The test

`test_a_graceful_shutdown_lets_a_get_that_has_its_item_return`.
