# Healthy nodes were given up on when the way round a partition was slow

## How it showed

Four nodes of five could reach only the fifth, and one link had 4 Mbit/s. Under a mixed load, nodes gave up on each other in every run, most of all
when the slow link was the relay's. Three runs of 170 s gave 342 to 401 errors that were not final, and in one a generator was run again and diverged.

Found by an independent audit of the first release.

## The cause

No heartbeat is relayed, so a node behind a partition lives by its probes alone, and those need a fallback path. The search for one shared the
main connection with small values, of which the slow link had a backlog of 3 to 12 s. An answer counts only within 2 s, so every answer was
thrown away. A candidate must also carry 128 KiB both ways within 2 s, and twelve such checks had to cross the one slow link. No path was
adopted until the fault had ended.

## The fix

Small checks and probes that go through a relay have a connection of their own. And once nothing has been heard from a node for 8 s, any path
that answers a small check is adopted, however late the answer and without the full-size check. A full-size check now counts as a transfer,
so by then a relay whose link drops large packets has found that out, and passes no search on.

Counting the answer to a search as a sign of life was weighed first. The node would have stayed healthy with no path for its messages.
Relaying heartbeats, as SWIM does, needs no handshake, but has the same fault, and needs a second kind of datagram.

In two runs no node was given up on, the paths were adopted 9 s after the cut, and there were 2 and 5 errors, none final.

Workers behind such a backlog could still be given up on, as 9 were in one of the runs. The probes of a direct link stay on the main connection, where they
show that messages get through, and only they reported on processes. Now a probe that is late while a transfer moves is also sent on the connection for checks
(`Frame::OvertakingProbe`). Its answer counts for the processes alone, so a node whose main connection is stuck is given up on as early as before.
**A node that is reached through the grid's relay,** in a cluster of over 64, has no such probe. That case was not run.

## The cost

One more connection between a relay and each node that it serves, from the first search on. A path of last resort may be one that cannot
carry large values, until its relay notices. A backlog of over a second can open that connection too, and the protocol has one more frame.

## The test

`test_a_node_that_is_reached_only_through_a_slow_and_full_link_is_not_given_up_on` in `tests/faults/test_slow_machines.py`, and
`a_path_that_is_too_slow_for_a_full_size_check_is_taken_only_as_a_last_resort` in `node/router/fallback`.
`tests/faults/test_probes_behind_a_backlog.py` is for the workers.
