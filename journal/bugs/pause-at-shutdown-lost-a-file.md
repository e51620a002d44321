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

`shutdown` takes up to about 15 s if a node on which one of the job's actors has ended, or on which a worker has created actors, has
just fallen silent. So `test_a_jobs_end_does_not_wait_in_turn_for_each_former_creator_on_a_lost_machine` now calls `shutdown` once
the machine has been given up on, with the same limit, and also at once, with a limit of 20 s.

## The test

`test_a_jobs_end_waits_out_a_short_pause`.
