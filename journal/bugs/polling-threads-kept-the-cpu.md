# Threads that polled a future deadlocked on a crowded machine

## How it showed

A task's 32 threads polled its child's future between short sleeps, on a core that another program was using. The child
never started.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

[A task keeps its CPU while any of its threads is runnable](computing-task-lent-its-cpu.md). On a crowded machine a thread that has
woken stays runnable until it gets a core, so among several pollers one always was.

## The fix

Being runnable does not count for a thread that has blocked at least eight times, after under 250 microseconds of work on average. The CPU time that
it uses still counts.

## The cost

A look at the threads reads one more file for each. On a crowded machine, threads that compute in very small steps between
locks may lend the CPU.

## The test

`test_a_task_whose_threads_poll_on_a_crowded_core_releases_its_cpu` in `tests/scheduling/test_waiting_tasks.py`.
