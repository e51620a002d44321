# A loop that skipped a stream's bad value never ended

## How it showed

A task caught the error of a record that failed its validation as it was unpickled, and met that record again at each read.

Found by a black-box test of the fix that keeps a stream at a value which raised.

## The cause

The stream keeps the value after any error, and nothing told the loop so.

## The fix

The thousandth failure in a row is a `RuntimeError`, which says how to pass over values.

The first attempt passed over a value that raised the same class of error twice. An independent test showed it to drop a valid value after two
"database is locked" errors. Nothing tells a loop that retries from one that skips, so a stream skips nothing.

**So the loop that skips still fails.** It makes the same calls, and sees the same errors, as the loop of `test_a_value_is_kept_however_often_it_raises`
until that one's value at last loads. A rule that passes over a value after any number of errors drops, in silence, a valid value that fails as often.

## The cost

A loop that catches every `Exception` still goes on for ever, as any loop does that retries without a limit.

## The test

`tests/objects/test_streams_skip_nothing.py`.
