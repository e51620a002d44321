# A repeated `Queue.put` added an item twice if it could not be compared

## How it showed

A put timed out and was repeated, and the queue had its item twice. The item had a lambda, an actor's handle or an object with a
reducer of its own inside. Any item was added twice if another coroutine of the thread had put something in between.

Found by review.

## The cause

Such an item [has no fingerprint](put-was-taken-for-a-repeat.md), so its unanswered put was forgotten. And any put of another item
forgot all of its thread's unanswered puts.

## The fix

An unanswered put with no fingerprint is remembered too. The next such put waits for it, and is sent if it added nothing. Otherwise
the new put raises `AmbiguousPutError`. Returning would lose a new item, and sending would double a repeated one. An object's identity
cannot decide, since an item may be changed in place or built anew.

A put forgets no unanswered put of another asyncio task that is still running. That task can still repeat it.

## The cost

After an unanswered put of such an item, a put of a different one can be refused, and must then be made again.

## The test

`test_a_put_that_may_be_a_repeat_is_refused_once_if_its_item_cannot_be_compared` and
`test_a_coroutines_repeat_is_known_although_another_has_put_meanwhile` in `tests/libraries/test_queue_readers.py`.
