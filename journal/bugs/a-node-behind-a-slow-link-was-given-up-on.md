# A node behind a very slow link was given up on

## How it showed

One node of three had a link of 1 Mbit/s that lost nothing, and was given tasks with results of 1 MB. In about one run of
three it was given up on, and a task with no retry failed with `NodeDiedError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only a probe's reply or an acknowledgement counted as a round trip. Both waited for over 15 s behind data, on a connection
that had a small share of the link. The kernel also closed connections that were making progress, because its limit of 8 s
applies to a whole recovery from losses. Their transfers then began again, after a handshake of several seconds.

## The fix

A heartbeat counts as a round trip while a transfer over the direct link is making progress, in either direction
(`FailureDetector::transfer_progressed`). A node that is paused or stuck answers no heartbeat, and a link that is cut makes
no progress, so both are given up on as early as before.

A link has the limit of 8 s only once no byte has arrived for that long (`treadle-net/src/link/progress.rs`). And
an expired retransmission timer counts against a link only after four round trips without progress, because that timer is
capped at 1 s and always expires behind a longer queue.

Such a node is still given tasks. That costs time, and breaks no promise.

## The cost

A node's loop is woken a few times a second during a long transfer. The rule says nothing of the node's processes, since a
frozen process must be noticed within 30 s.

## The test

`test_a_node_whose_link_is_very_slow_and_full_is_not_given_up_on` in `tests/faults/test_slow_machines.py`, and
`a_transfer_that_holds_up_the_probes_keeps_a_node_healthy_only_while_the_node_answers_heartbeats` in the failure detector.
