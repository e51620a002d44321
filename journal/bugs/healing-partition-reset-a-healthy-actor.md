# A partition that healed just in time reset a healthy actor

## How it showed

An actor's creator was cut off from most of the cluster for about 14.4 s. Just after the partition had healed, it restarted the actor,
which the rest of the cluster had heard all along.

Found by the check, and traced by an independent tester of the core.

## The cause

A creator [holds restarts back](isolated-owner-restarted-its-actor.md) for 10 s after it last seemed cut off. But it first looked when
it gave up on the actor's node. By then it heard the other nodes again, and the actor's node was only a heartbeat behind them.

## The fix

The creator looks for as long as an actor's node is suspect too.

## The cost

If an actor's node fails within 15 s before the end of its creator's isolation, the restart can come up to 10 s later than it did.
Callers get an error that is not final meanwhile.

## The test

`a_partition_that_heals_just_before_its_nodes_are_given_up_on_restarts_no_actor`, in `crates/treadle-core/src/owner/actors/tests.rs`.
