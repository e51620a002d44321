# One error in `Executor.map` cut the other calls short

## How it showed

One of three files was bad, and the calls that were rewriting the other two left them truncated.

Found by a black-box test of the executor.

## The cause

The standard `map` cancels its remaining futures, and counts on that to spare the running ones. Treadle's futures interrupt them.

## The fix

`map` cancels only calls that have not started, except after Ctrl-C. The worker decides which those are.
`shutdown(cancel_futures=True)` does the same, since a later black-box test showed it to truncate a file too.

## The cost

After an error or a timeout in `map`, `shutdown` waits for the running calls, as the standard one does.

## The test

`tests/libraries/test_executor_like_its_original.py`.
