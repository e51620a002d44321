# A drain waited for ever for a frozen worker that owned nothing

## How it showed

An idle worker was stopped with SIGSTOP. `treadle drain` failed after 30 s, and said that other processes needed the
worker's futures, of which it had none.

Found by an independent tester of operations.

## The cause

A drain waited for every attached worker to exit by itself, because a node could not be sure that a worker owned nothing.
A first fix took a worker's word at the end of each task, and [killed one that had made a `put` since](drain-kills-a-paused-worker-that-owns-a-put.md).

## The fix

A worker tells its node whenever it comes to have, or ceases to have, anything that could be lost with it. That frame goes ahead of
the packets of the same poll, and every packet passes through the node, so the node knows of a record before any other process
can. A ref that is pickled by hand is announced before the pickle exists.

A drain that is out of time kills a worker that has been given up on and has nothing to hand over, and drops whatever that
worker still sends. The worker's task or actor ends as it would after a halt. A frozen worker that does own something is
waited for, since a drain loses nothing.

## The cost

The protocol has the new frame `HasEstate`, of which a task that makes a record and drops it sends two. Pickling a ref by
hand polls the owner.

## The test

`test_a_drain_ends_the_frozen_workers_that_own_nothing`, and
`test_a_drain_waits_for_a_frozen_worker_that_made_a_put_between_its_tasks` for what must not change.
