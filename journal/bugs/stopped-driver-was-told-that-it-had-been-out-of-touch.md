# A stopped driver was told that it had been out of touch

## How it showed

A paused driver's run was taken over by a later life. When it woke it got transient errors and a warning that it had been out of touch, in place of `JobStoppedError`. That happened once, and not in 36 further runs.

Found by a test of resuming, in a run of all the tests on a busy machine.

## The cause

Found by reading. A node said goodbye only once, to a driver that was still attached. A notice of the driver's death can overtake the gossip of its stop, and detaches it. Each later packet was then answered as a dead driver's.

## The fix

A node answers a stopped driver's packets with a goodbye, as it answers its attempts to attach.
It does so only on the driver's own link. Our first version also said goodbye to a node that had passed a packet on, and that node exited. Two fault tests caught it.

## The cost

None.

## The test

`a_driver_is_told_of_its_stop_although_news_of_its_death_came_first`.
