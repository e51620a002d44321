# A timed-out await kept memory

## How it showed

Each `await` that timed out, and each cancelled future, stayed in memory until its ref was ready.

Found by the independent review of a92818d.

## The cause

Nothing withdrew the callback, or the owner's watcher.

## The fix

A future that ends withdraws both.

## The cost

Withdrawing takes time in proportion to the waiters on that record.

## The test

`test_a_future_that_was_given_up_is_not_kept_until_its_ref_is_ready` in `tests/api/test_reentrancy.py`.
