# A repeated `Queue.put` added its item twice

## How it showed

A queue's node was paused for over 15 s, and `put` raised an error that was not final. Its caller tried again, as one does after
such an error, and the queue then had the item twice. So it had after a `put_async` that had timed out.

Found by review.

## The cause

A call to a silent actor stays queued, and its caller should get the same ref again. But `put` gives its caller no ref.

## The fix

The `Queue` object keeps the ref of such a call, under a digest of the item's pickle. If the thread's next put has the same item,
it waits for that ref. A put of another item forgets the ref, so that an equal item that comes later is not taken for a repeat.

Withdrawing the first call cannot work, since a reader may have the item already. A task that runs twice still puts its items
twice, as it repeats any other effect. Refusing its second attempt would take the retries from every task that reports its
progress through a queue.

## The cost

Each put [pickles its item a second time](put-was-taken-for-a-repeat.md) and hashes that. A repeat still adds the item twice if
its pickle differs. [Two other such cases](repeated-put-added-an-opaque-item-twice.md) were fixed later.

## The test

`test_a_put_that_is_repeated_because_it_had_no_answer_adds_its_item_once` in `tests/libraries/test_queue_readers.py`.
