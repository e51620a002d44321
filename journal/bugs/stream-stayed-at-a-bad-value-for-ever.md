# A loop that skipped a stream's bad value never ended

## How it showed

A task caught the error of a record that failed its validation as it was unpickled, and met that record again at each read.

Found by a black-box test of the fix that keeps a stream at a value which raised.

## The cause

The stream kept the value after any error.

## The fix

It still tries such a value again. If that raises the same class of error, which the reader has thus been told of, the stream goes on.
It never does so after a transient error, an interrupt, or a lack of memory, time or a server.

## The cost

A reader that retries an error of a library's own class gets one retry, and then the next value, as `map` would give it at once.
`tables.batches` stays at a group that cannot be merged, since passing over it would drop the good rows too.

## The test

`tests/objects/test_streams_skip_nothing.py`.
