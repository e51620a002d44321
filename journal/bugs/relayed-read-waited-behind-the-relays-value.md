# A relayed read waited behind a value of the relay's own

## How it showed

A reader reached the holder of 200 KiB only through a relay, from which it was also reading 80 MiB at 8 Mbit/s. The small
read had neither its bytes nor an error after 30 s.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Relayed values and their requests for credit shared the bulk connection with the relay's own values, which cross in one
frame each. A path is chosen and judged on the main lane, so a busy relay was adopted and kept even if another was idle.

## The fix

The bulk lane of fallback paths has a connection of its own (`Connection` in `protocol/frame.rs`).

## The cost

A node's greeting names a connection in place of a lane. While a partition is bypassed, each hop has a third connection.

## The test

`test_a_relayed_read_does_not_wait_behind_a_large_value_of_the_relays_own` in `tests/faults/test_faults.py`.
