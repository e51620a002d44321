# A link that had recovered stayed slow

## How it showed

A read ended 8.3 s after a link of 4 Mbit/s had recovered, where 5 s are allowed. With eight readers behind such a link,
reads ended up to 11.7 s after it.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The machine's congestion control was BBR. When several senders overflow a queue, BBR takes the path for a policed one,
and keeps to the rate that it had for 48 round trips. `ss` showed megabytes unsent, nothing in flight, and a rate of
290 kbit/s that did not change for 12 s.

## The fix

When a link has had data unsent for a second, has lost nothing new and has nothing in flight, the node makes BBR start afresh
(`treadle-net/src/link/progress.rs`). It does so for its links to nodes and to drivers, and a remote driver does the
same for what it sends. Other algorithms are left alone.

## The cost

On a link that really is slow, BBR overshoots again every few seconds, as other algorithms do.

## The test

`test_a_read_is_at_full_speed_again_soon_after_its_slow_link_has_recovered` in `tests/faults/test_slow_machines.py`.
Without the fix it failed two runs of three, and it can fail only where the machine uses BBR.

`test_puts_are_at_full_speed_again_soon_after_their_slow_link_has_recovered` in `tests/faults/test_slow_driver_link.py` is
the same for twelve remote drivers, whose puts had ended up to 22 s late.
