# A restarted node did not wait for a job that was silent together with its node

## How it showed

A job's objects were on two nodes, one of them its driver's. That node and the driver were paused, and the other node was killed
and restarted. It was listed as alive after 15 s, although the paused node had the last copies and was the next to be restarted.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only holders and owners can say that an object is short of copies, and all of this job's were silent. The other nodes did
not know that the job existed.

## The fix

A node gossips where a driver is as soon as the driver depends on another node. A node that is catching up waits for a driver
whose node is silent or dead, if some node is silent and there has been a second loss: a node has died without draining, or a
second machine is silent. One lost machine alone holds nothing back, because each of its objects has another holder that
speaks for it.

## The cost

A machine that vanished with its driver cannot be told from one that is paused. So after a second loss, joins wait until that
job is stopped or the machine is restarted, and the node says so. A death counts for the hour in which it is listed. Most
jobs cause one more gossip update, up to 2.5 s after they first use another node, and are not seen before that. `Obstacle` has a new variant.

## The test

`test_a_node_waits_for_a_job_that_is_silent_together_with_its_node_after_another_node_was_killed` and
`test_a_machine_that_vanishes_with_a_driver_does_not_hold_back_its_replacement` in `tests/faults/test_catching_up.py`.
