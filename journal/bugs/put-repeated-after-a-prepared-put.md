# A repeated put adds its item twice after a put that was prepared earlier

## How it showed

A coroutine called one `put_async` for another task to run. Its own next put timed out, the prepared one ran, and the repeat added its item again.

Found by an independent tester of the fixes.

## The cause

A put counts as its caller's next one when it runs, and the caller is then taken to have moved on.

## The fix

None. bcdd8112 ordered puts by when they were called. A coroutine that had prepared three puts then lost a confirmed one, which is worse, so
c4111215 undid that.

## The cost

None.

## The test

`tests/known_issues/promise/put_repeated_after_a_prepared_put_adds_its_item_twice.py`, which is expected to fail.
