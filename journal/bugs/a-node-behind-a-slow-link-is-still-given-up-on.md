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

At 0.5 Mbit/s, none of 8 runs now gives up. At 0.25 Mbit/s, 2 of 8 still did, and later 2 of 20. A round trip there takes up to 8 s, and three more things went wrong.

- An answer to a heartbeat that was over 5 s old was ignored, since its node may since have been paused. It now counts from when the ping was sent.
- TCP's retransmission timer was capped at 1 s, so on some connections 40 to 60% of the bytes were needless repeats, which kept the queue full. The cap, and the time after which the kernel
  closes a stalled link, now grow with a round trip of a second or more (`treadle-net/src/link/progress.rs`).
- A link that carried only probes was never sampled, so the kernel could close it after 8 s of such repeats, and no dial can succeed behind that queue. It is now sampled while it is retransmitting.

None of 30 runs at 0.25 Mbit/s now gives up. The three changes were not measured apart.

**A link whose round trip nears 15 s is still given up on,** as at 0.1 Mbit/s with the same queue. All that a node then knows of its peer is as old as the silence of a paused one,
whose waiters must have an answer within 30 s. Only keeping the queue short could help, by pacing all of a machine's connections together. That was not tried.

## The cost

A link that both loses its large packets and has a round trip of over a second is left to the deadlines of reads.

## The test

`neither_end_gives_up_behind_a_long_queue_but_one_late_heartbeat_excuses_nothing` in the transfer monitor, and
`test_a_node_whose_link_is_very_slow_and_full_is_not_given_up_on`, which is unchanged.
`a_stale_heartbeat_counts_from_when_it_was_sent` is in the failure detector.
`tests/known_issues/promise/node_behind_a_very_slow_link_is_given_up_on.py` shows what is left.
