# A link paused for seconds after a stall had ended

## How it showed

`test_puts_are_at_full_speed_again_soon_after_their_slow_link_has_recovered` once took 4.8 s of its 5. In 48 runs of its
workload on a busy machine, the last put usually ended after 1 to 3 s, and once after 10.2 s. `ss` showed that this socket had
nothing in flight, and sent one segment a second however often BBR was [started afresh](a-recovered-link-stayed-slow.md).

Found by the developer who looked into that test's narrow margin.

## The cause

This is inferred from `ss` and from how BBR works. BBR counts each retransmission timeout as a round trip, and Treadle caps the
timeout at 1 s. After eight of them with hardly a delivery, BBR takes the path for a policed one, here at 17 kbit/s. The kernel
then sets the next segment's time of departure by that rate, and no option of the socket moves it back. Only window probes
leave meanwhile. They count as progress, so nothing takes the link for a failing one.

Between two nodes this would stop the bulk connection alone, after packet loss has ended. That resembles
[reads that stalled](remote-reads-stall-after-packet-loss.md), but was not shown to be their cause.

## The fix

BBR is started afresh at each sample while a link has delivered nothing for half a second (`treadle-net/src/link/progress.rs`), so
it never learns the rate of a stall. Plain sockets were tried with and without this rule, 100 at a time, after 20 s of loss.

| Packets lost | Slowest socket without the rule | With it |
|---|---|---|
| 65% | 3.7 s | 2.9 s |
| 75% | 4.5 s | 3.3 s |
| 85% | 13.5 s | 2.7 s |

## The cost

On a slow link, BBR overshoots again after each stall. Other algorithms are left alone.

## The test

`test_a_link_that_has_stalled_keeps_no_estimate_of_its_rate` in `tests/faults/test_slow_machines.py`, which can fail only where
the machine uses BBR. It tests the rule. No way was found to bring about the pause itself at will.
