# A stream skipped a value whose unpickling had raised

## How it showed

A record's `__setstate__` met a transient error. The task asked the stream again, and succeeded without that record.

Found by a black-box test of streams.

## The cause

A piece was removed before it was decoded. `tables.batches` dropped a whole group in the same way.

## The fix

Both remove pieces only once they have a value to return.

## The cost

A group's pieces are held until it has been merged.

## The test

`tests/objects/test_streams_skip_nothing.py`.
