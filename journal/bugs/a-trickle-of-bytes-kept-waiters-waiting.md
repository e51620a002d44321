# A trickle of bytes kept a driver's waiters waiting

## How it showed

A driver behind a TCP forwarder lost 30% of its packets for 39 s. Its puts, and its reads of saved objects, had neither a
value nor an error for 33 to 39 s.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Part of a frame, or the answer to any earlier watch request, counted as the answer to the latest one. Health reports
overtake data in the node, but not in a proxy's buffers. So the link looked healthy while everything on it was half a
minute old, and no deadline ran.

## The fix

A remote driver matches each watch request with its own report. Once a round trip has taken 15 s, the link *lags*. Waiters
for pending objects then get a transient error, reads of up to 3.5 MB and 64 objects get one 28 s after they began, and
unstored puts stay in the driver's memory, as they do when it has no node. The link is kept, so a larger read goes on.
The driver's own upload of more than 3.5 MB explains a lag, which then ends only the small reads.

Giving up on such a link was rejected, because each move would begin a slow but healthy transfer again.

## The cost

The protocol is unchanged. A healthy link behind a proxy that buffers more than 15 s of data now gives transient errors to
the waiters for pending objects. Below 1 Mbit/s, such a link can also fail a read of under 3.5 MB each time it is tried.

A larger read has no deadline while its bytes arrive, unless [the link is lossy](lossy-driver-link-delays-answers.md).

## The test

`tests/faults/test_lagging_driver_link.py`, and `neither_bytes_nor_old_answers_hide_that_a_link_lags` in
`crates/treadle-core/src/owner/session/tests.rs`.
