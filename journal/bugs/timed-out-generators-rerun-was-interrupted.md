# The rerun of a generator that had timed out was given an exception

## How it showed

A generator was killed at its timeout, and one of its items was later lost. Its rerun made that item, and was then interrupted, although nobody had cancelled it. Its handlers ran, which the first run's never did.

Found by the simulator (seed 7550000367).

## The cause

Such a rerun may have no end, so it is stopped after the last item that is wanted. It was stopped as if the first run had been cancelled, whatever had ended that.

## The fix

The rule: the rerun of a generator that has a timeout is stopped with no exception, as the timeout would stop it.
The first version did that after a crash too, which broke the test that such a rerun's `finally` runs.

## The cost

None.

## The test

The seed is in `once-failed.txt`.
