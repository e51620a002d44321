# A superseded attempt's grandchildren ran on

## How it showed

A task's child submitted a writer and returned. The task was paused and replaced. When it woke it was halted, but the writer ran on beside the retry's.

Found by reading, and shown by a tester.

## The cause

Children are stopped by their owner's exit. A finished child's tasks belong to another worker, which heard nothing.

## The fix

A worker remembers where its children ran, if their reports named a worker, as they do when something is left. When its function is superseded or orphaned, it tells those workers.
Each stops what that child has left once nobody refers to it, and passes the news on. Calls of actors are left alone.
The news says how the ancestor was stopped, so what a loser's children have left is halted. Our first version interrupted it, and a black-box test of the core
showed a writer's handler deleting the winner's output.

| Option | Why not |
|---|---|
| Have each worker with leftovers ask about all their ancestors | It needs no chain of living workers. But the answer does not tell a superseded attempt from one that met a transient error, whose own children run on. |
| Send `CancelChildrenOf` | It would cancel a task whose ref an actor has been given. |

The news can stop at a worker that has crashed or exited ([a later fix](news-of-a-loser-stopped-at-an-idle-worker.md) says when), and each worker remembers 4,096 children. Such tasks run to their end, as before.

That is what any program in separate processes gets, so the manual states it. `tests/api/test_work_that_is_left.py` passed on Ray 2.61.0 too, in one run: what a finished child had left ran on
beside the retry, a crashed attempt's child ran its `finally` clause, and a recursive `cancel` spared what an earlier task's thread had submitted.

## The cost

A worker extends a range for each task that it submits. Drivers pay nothing. Our first version did nothing in its own test, since the node kills a frozen loser that has nothing to hand over.
Such a worker is now halted when it wakes, as one that has lent an object is.

## The test

`test_what_the_finished_children_of_a_loser_have_left_is_stopped_unless_it_is_wanted`, and `tests/fixed_issues/losers_grandchild_cleans_up_the_winners_output.py`.
