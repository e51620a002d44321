# A creator that was cut off from the driver reset a healthy actor

## How it showed

On two machines, an actor ran beside the driver, and its creator was on the other machine. A partition of 25 s restarted the actor,
although `docs/working.md` says that a creator which is cut off from the driver does not do that.

Found by an independent tester of the core.

## The cause

A creator that had lost only the actor's machine [blamed that machine](isolated-owner-restarted-its-actor.md), even if the driver
had fallen silent with it.

## The fix

A creator that does not hear the driver always counts as cut off.

## The cost

A worker's actor on a silent node is not restarted while the driver is silent, or for 10 s afterwards. Its callers get errors that are
not final meanwhile.

## The test

`a_worker_that_has_lost_its_driver_together_with_an_actors_node_does_not_blame_that_node`, in
`crates/treadle-core/src/owner/actors/tests.rs`.
