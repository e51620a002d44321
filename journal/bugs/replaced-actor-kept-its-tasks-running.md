# A replaced actor's tasks kept the next instance's from starting

## How it showed

An actor's constructor submitted a task that serves for ever. The actor was restarted during a pause of its node. The old
instance and its task then never ended, and the new instance's task waited for ever for the same CPU.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

[A replaced instance is halted](replaced-actor-loses-its-puts.md) and no longer killed. It then waited for every task that it had
submitted, as an actor does that has ended in good order.

## The fix

It waits only for its calls, and for the tasks whose results it has lent. The others end with it, as they would after a crash.

## The cost

`Replaced` is a new policy of retirement.

## The test

`test_an_actor_that_was_replaced_during_a_pause_waits_only_for_the_tasks_that_others_need` in
`tests/faults/test_actor_faults.py`.
