# Busy children held back the task that their parents needed

## How it showed

Forty tasks waited for a flag, and one of them polled it through short children. The task that was to set the flag had a
timeout, and never started.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The [limit on waiting tasks](waiting-tasks-fill-the-node.md) rose only when no waiting task had ended for a while. The
children kept ending, and their workers did not suit the held task.

## The fix

The ends of more deeply nested tasks hold a task back for at most 10 s. The limit then rises by one.

## The cost

A job whose children wait for a busy actor can gain one worker every 10 s on a node.

## The test

`test_busy_children_do_not_hold_back_a_task_that_their_parents_need` in `tests/scheduling/test_waiting_tasks.py`.
