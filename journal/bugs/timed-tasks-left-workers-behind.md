# Timed tasks left hundreds of idle workers behind

## How it showed

600 tasks that each had a timeout and made a `put` left 270 processes on a node with two CPUs.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

[A timed task avoids workers that own records](timeout-kills-an-owner.md), so each started a new worker, and the used ones
stayed idle for seconds.

## The fix

When a timed task needs a new worker, the idle workers for which the node has no room are retired at once.

## The cost

Other tasks may find fewer warm workers just afterwards.

## The test

`test_timed_tasks_that_each_use_up_a_worker_leave_few_behind` in `tests/scheduling/test_task_timeouts.py`.
