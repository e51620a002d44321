# A stream mixed the items of two runs

## How it showed

A generator that yields 0 to 99 in random order gave some numbers twice and others never, after a kill or only a pause
of 6 s.

Found by the independent review of a92818d.

## The cause

The owner took each item from whichever attempt yielded it first, and dropped a retry's earlier items without comparing
them.

## The fix

The attempt that yielded the latest item is the stream's source, and keeps the stream while it is in flight. The owner
folds the digests of the stream's items, and of each attempt's, into one sum. Another attempt may continue or end the
stream only if the sums are equal, and otherwise the stream ends with `GeneratorDivergedError`. An item with one replica
is no longer refused, which had made `NodeDiedError` its outcome. The oracle checks that a stream's items and its end
come from one run.

The error is a new exception to the promises, and no design could avoid it. The reader has acted on the first run's items,
that run is gone, and another run yields different ones. To go on would be a wrong answer, and to hold the items back until
the generator ends would not be a stream.

## The cost

A generator that has yielded gets no speculative attempt, so the silence of its node costs 15 s instead of 2 s. A
generator whose items hold refs that it made cannot be continued by a retry. `Failure` has a new variant.

## The test

The first three tests of `tests/faults/test_stream_faults.py`.
