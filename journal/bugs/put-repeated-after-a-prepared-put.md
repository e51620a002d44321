# A repeated put adds its item twice after a put that was prepared earlier

## How it showed

A coroutine called one `put_async` for another task to run. Its own next put timed out, the prepared one ran, and the repeat added its item again.

Found by an independent tester of the fixes.

## The cause

A put counts as its caller's next one when it runs, and the caller is then taken to have moved on.

## The fix

None. bcdd8112 ordered puts by when they were called. A coroutine that had prepared three puts then lost a confirmed one, which is worse, so
c4111215 undid that.

Since then a queue has stopped guessing which put repeats which: [a put that raises has added nothing](../queue-ledgers.md).

## The cost

None.

## The test

`test_a_put_that_was_cancelled_adds_nothing_whoever_repeats_it_and_whatever_its_item` in `tests/libraries/test_queue_writers.py`.
