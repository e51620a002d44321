# A task waited for its group's silent creator, and nobody was told

## How it showed

A `get` of a task in a placement group had no answer for as long as the group's creator was paused or cut off. This was the commonest failing seed.

Found by the simulator (seeds 103000000067, 103048010071 and 103048020457).

## The cause

Only the creator can say where the bundles are, and renew their leases. The task waited for that in its owner's queue or its node's, as one does that no node can run yet. Only `ready` gave an error.

## The fix

The rule: while a group's creator is given up on, the group's unstarted tasks are blocked, as by an input that is out of reach (`owner/tasks/silent_groups.rs`). Nodes hand back those that they have queued, so a running task gives no error.
The first version had the owner recall them, which a node does only for a task that lacks its inputs. Its test passed because that task had never left its owner.
No retry is spent, and patience applies.

The oracle accepts that error only if it names the group of an awaited task, and the task's owner could not reach the creator.

## The cost

A look at an empty set for each task that becomes ready.

## The test

`the_waiters_of_a_task_are_told_that_its_groups_creator_is_silent_and_the_task_runs_when_that_is_back`, among the staged faults, and the three seeds.
