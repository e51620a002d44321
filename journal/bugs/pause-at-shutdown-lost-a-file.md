# A short pause as `shutdown` began lost a writer's file

## How it showed

A coordinator's node was paused for 6 s as the driver dropped it and called `shutdown`. That returned after 3 s, and the
coordinator's writer on a healthy node was killed unflushed.

Found by an independent tester of the fixes.

## The cause

The driver passed over a node or a creator for good after 2 or 3 s of silence.

## The fix

The driver asks again until the node or the creator answers or is given up on, as any other waiter does.

## The cost

`shutdown` takes up to about 15 s if a node that has had one of the job's actors, or a worker that
[still has an actor](shutdown-waited-for-a-creator-with-no-actors.md), has just fallen silent.

## The test

`test_a_jobs_end_waits_out_a_short_pause`.
