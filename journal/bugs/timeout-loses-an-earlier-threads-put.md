# A task's timeout lost what an earlier task's thread had put meanwhile

## How it showed

A task left a thread behind. While a later task ran in the same worker, the thread put a value and gave its ref to an
actor. That task then timed out, or was cancelled by force, and the value was lost with `OwnerDiedError`.

## The cause

A worker told its node that it owned records only before or after a task, so the node killed it with no handover.

## The fix

A worker tells its node at once when any thread but its main one first puts or submits. The node then lets it hand over
before the kill. Tasks that such a thread has submitted and that are unfinished count as the stopped task's children,
and end with it.

## The cost

Such a timeout is reported up to 2 s later.

## The test

`test_stopping_a_task_does_not_lose_what_an_earlier_tasks_thread_put_while_it_ran`.
