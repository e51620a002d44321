# A driver behind a slow tunnel never reconnected

## How it showed

After one reset of a tunnel that takes 1.2 s to open, every call gave an error that was not final, for ever.

Found by a black-box test of remote drivers.

## The cause

`init` waits for seconds, and each later dial for one.

## The fix

Later dials get twice the time that the first one took. A limit that grows with each failure was rejected, since it would slow the return after every partition.
**Still open:** a tunnel that becomes over twice as slow to open as it was at `init`, and takes over a second.

## The cost

A driver whose first connection was slow takes longer to pass over a dead node.

## The test

`tests/fixed_issues/driver_behind_a_tunnel_that_opens_slowly_never_reconnects.py`.
