# A node behind a very slow link is still given up on, very rarely

## How it showed

The test of [the earlier fix](a-node-behind-a-slow-link-was-given-up-on.md) failed once at 83023e25 with `NodeDiedError`, on a machine that was not overloaded.

Found by a run of the CI.

## The cause

The first search found nothing: the workload ran 180 times without a failure. It looked in the wrong place twice. It kept the rate at 1 Mbit/s, and
it watched `peers_given_up_total`, which counted only the failure detector's verdicts. At 0.5 Mbit/s, 5 of 18 runs gave up on the node,
with that counter at zero, and so did 6 of 10 at 0.25.

It was the transfer monitor. Heartbeats took 2 to 3 s in the full queue, so each dial of one more connection ran into its limit of 2.5 s, and
a handshake into its 10 s. Each failure counted as a stall of that length, and put the score back at its cap. The bulk connection
delivered a few segments a second all the while, but each sample with a delivery takes only a quarter of a second off. The score never reached zero, so
the link was never "good", and after 15 s both ends gave up. Nobody has seen this happen at 1 Mbit/s, where the score reached 1.1 s of the 1.5 s
that make a link failing, so that it is the cause of the CI's failure is an inference.

## The fix

The monitor gives up on nobody while heartbeats have taken a second or more for 1.5 s on end. That is longer than TCP waits before it
retransmits, so timeouts then say nothing of loss. The peer can still be suspect, and the failure detector still gives up on it if no message
comes back and no transfer moves. Random loss does not delay a heartbeat, so a lossy link is given up on as early as before. The counter now has
the monitor's verdicts too.

Longer limits for a dial were weighed and not built: they would delay the news of every partition. Discounting only the failed dials
would have left the single connections that a full queue starves.

At 0.5 Mbit/s, none of 8 runs now gives up. **At 0.25 Mbit/s, 2 of 8 still do.** The queue is then over 5 s long, and an answer to a heartbeat
that is so old is ignored, since it may come from a node that has since been paused.

## The cost

A link that both loses its large packets and has a round trip of over a second is left to the deadlines of reads.

## The test

`neither_end_gives_up_behind_a_long_queue_but_one_late_heartbeat_excuses_nothing` in the transfer monitor, and
`test_a_node_whose_link_is_very_slow_and_full_is_not_given_up_on`, which is unchanged.
`tests/known_issues/promise/node_behind_a_very_slow_link_is_given_up_on.py` shows what is left.
