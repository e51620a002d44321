# A worker that exited right after its task kept the task's arguments for 30 s

## How it showed

`test_a_tasks_working_dir_is_freed_once_nothing_has_its_environment` failed now and then. The archives were freed, but
only after 30 s. So was any ref that a task with `max_calls=1` had kept.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The task's owner pins the arguments until the worker has answered `FlushBorrows`. A worker could exit before that
question arrived, and the owner then waited out the grace period of a dead borrower.

## The fix

A worker that releases its borrows as it exits also tells the owner of its last such task. The owner remembers that if
the news overtakes the result.

## The cost

There is a new message, `ArgumentsReleased`.

## The test

`test_a_worker_that_exits_right_after_its_task_keeps_none_of_the_arguments_that_it_held`, in
`tests/api/test_task_environments.py`.
