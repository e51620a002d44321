# A graceful shutdown of an empty queue lost the last item

## How it showed

The driver shut a queue down once it was empty. The consumer was still unpickling the last item, and its `get` raised `ActorDiedError`.

Found by a black-box test of the fixes to the queue.

## The cause

A get had gained a second call, and `shutdown` waited only for the calls that were running.

## The fix

`shutdown` first waits, within its grace period, for the gets that have been sent their items. A get that has its items and finds the queue dead returns them.

## The cost

One more call in a graceful shutdown. A get that has taken over 10 s still raises, since the queue may have given up on it and served another reader.

## The test

`test_a_graceful_shutdown_lets_a_get_that_has_its_item_return` and `test_a_get_that_has_its_item_returns_it_although_the_queue_has_ended`.
