# A task's timeout lost what an earlier task's thread had put meanwhile

## How it showed

A task left a thread behind. While a later task ran in the same worker, the thread put a value and gave its ref to an
actor. That task then timed out, or was cancelled by force, and the value was lost with `OwnerDiedError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A worker told its node that it owned records only before or after a task, so the node killed it with no handover.

## The fix

A worker tells its node at once when any thread but its main one first puts or submits. The node then lets it hand over
before the kill.

The unfinished tasks of such a thread still ended with the timed task, since nothing tells whose thread it is. So a
worker in which a function has left a Python thread running takes no task with a timeout. A forced cancellation may
still end them, as it may end any process.

## The cost

Such a stop is reported up to 2 s later. Timed tasks that each leave a thread each need a new worker.

## The test

`test_stopping_a_task_does_not_lose_what_an_earlier_tasks_thread_put_while_it_ran`, and
`test_a_timeout_does_not_end_the_task_that_an_earlier_tasks_thread_submitted_meanwhile`.
