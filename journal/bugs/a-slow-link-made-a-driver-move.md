# A large read over a slow link made a driver move, again and again

## How it showed

A remote driver read 8 MB at 1 Mbit/s, with no fault. Half of such reads had not ended after 115 s, though one takes 64 s,
and waiters for other tasks got errors that were not final.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

There were three causes.

- The kernel was allowed only 32 KiB of unsent bytes, so it ran dry between writes. BBR took the sender for the bottleneck,
  never left its start-up, and overflowed the link's queue throughout. Half of all segments were lost.
- While TCP repaired a loss, no byte reached the driver for over 2 s. The driver took its node for silent and moved, which
  began the read again.
- A dial had 1 s for four round trips. With round trips of over 250 ms, a driver could never attach again, and a node that
  had accepted the late handshake had already closed the old link.

## The fix

The kernel may hold what the path carries in 2 s, up to 256 KiB (`treadle-net/src/link/progress.rs`).
The driver samples its socket, and segments that arrive behind a gap count as signs of life
(`owner/session/mod.rs`). The dial's limit applies to each of the node's answers (`treadle-net/src/bridge.rs`).

One case is still open. At 0.3 Mbit/s, with a queue of 3.5 s, TCP can hold back every byte for longer than the driver may wait
for news, so the driver still moves, or gives an error that is not final. A proxy that buffers 15 s of data has the same
effect. The cure would be a window of Treadle's own, which keeps such queues short.

Since BBR is [started afresh during a stall](a-link-paused-after-a-stall.md), that read has succeeded in 9 runs of 9 with BBR, at 0.2
and 0.3 Mbit/s. With CUBIC it still fails, so the script now asks for CUBIC. Letting a lagging read go on while its bytes arrive
is no cure, because packet loss beyond a proxy looks the same, and there the reader must be told within 30 s.

## The cost

News can wait 2 s longer behind a large value. A remote driver's bridge thread wakes four times a second.

## The test

`test_a_large_read_at_one_megabit_ends_and_fails_no_other_waiter` in `tests/faults/test_slow_driver_link.py`, and
`a_node_that_is_far_away_is_reached_although_the_whole_handshake_takes_longer_than_the_timeout` in
`crates/treadle-net/tests/links.rs`.
`tests/known_issues/promise/link_with_a_queue_of_seconds_gives_errors.py` shows the open case.
