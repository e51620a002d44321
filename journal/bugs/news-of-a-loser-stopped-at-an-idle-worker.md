# A superseded attempt's descendants ran on once an idle worker had exited

## How it showed

A task's child waited for a grandchild, which left a task running. The first task was paused and replaced, and the left task ran on. The test of that failed 3 of 48 times with twelve copies on two cores.

Found by a fault test of superseded attempts, in CI.

## The cause

The news went from worker to worker, down the chain of finished tasks. The worker in between had nothing else to keep it, and a surplus worker exits after 2 s, which is about when a paused attempt is replaced.
Besides, its report named it only if it happened to hold a borrowed ref.

## The fix

A function's report lists the finished functions below it that have left work, each with its worker. The loser's worker tells those directly.
The chain is still used for a child whose ref may have been lent, for one that outlives its parent, and beyond 256 entries. The manual says that such work may run on.

## The cost

Only the report of a nested function that has left work grows.

## The test

`test_what_a_loser_has_left_is_stopped_although_the_worker_in_between_has_gone`, which waits for that worker's exit.
