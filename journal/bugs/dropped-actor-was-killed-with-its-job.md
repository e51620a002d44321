# An actor without handles was killed with its job, unflushed

## How it showed

A driver dropped a writer's last handle and called `shutdown`. If a call was still queued, or the handle had been one of two results or inside a large argument, the actor was killed. Its confirmed rows were lost, and nothing was printed.

Found by a black-box test of the actors.

## The cause

`shutdown` waited only for actors that had been stopped already. An unfinished call keeps a ref to its actor, and a handle inside a value is freed only at the next tick.

## The fix

Every process that takes part in the driver's question first frees what it would free at the next tick. Each holder says which actors it only has calls to, and the creator has the job wait for those calls (`owner/actors/only_called.rs`). If time runs out, it ends the actor without its queued calls, and says so.

## The cost

`shutdown` takes up to 25 s longer for such calls. Programs often leave an endless call behind, so an actor with no hook gets only 5 s for each call. It is then killed with a warning, which does not fail the job.

## The test

`tests/objects/test_dropped_actors.py`.
