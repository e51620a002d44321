# A drain waited for actors that nobody could reach

## How it showed

A task created actors that had each other's handles, or put a value with a handle inside. A drain ended the task at its timeout, and
then failed. The node stayed, and the actors kept their resources, until the job ended.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A halted worker waited for every actor of its own whose handle was in another process or inside a value. A halted task drops no
ref, and a cycle of handles never runs out.

## The fix

The worker waits only for the actors that can be reached from outside itself and its own actors. For that, the report on a
constructor always names the worker that ran it.

Two halted workers still waited for each other, if each had a ref that kept an actor of the other alive. So a worker that a
drain has halted releases every borrow that it does not keep for another process, for an unfinished task or for a rerun
(`Tasks::records_kept_for_others`).

## The cost

A constructor that has refs among its arguments costs one more exchange of messages. Living actors of two different
owners that hold each other's handles are a cycle of refs, which lasts until the job ends unless
[a drain halts both owners](drain-waits-for-actors-that-hold-each-other.md).

## The test

`test_a_drain_does_not_wait_for_actors_that_nothing_outside_its_ended_task_can_reach`,
`test_a_drain_does_not_wait_for_two_halted_workers_that_have_refs_to_each_others_work` and
`test_a_halted_worker_keeps_what_it_has_borrowed_for_the_values_that_it_has_lent`.
