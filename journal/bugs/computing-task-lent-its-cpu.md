# A task that computed beside a pending future lent out its CPU

## How it showed

Three tasks that each made a future, or started a waiting thread, and then computed all ran at once on a node with one
CPU.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The fix for [waits that kept their slot](wait-keeps-its-slot.md) counted a wait on any thread as the function's own.

## The fix

A thread that waits samples the function's thread (`session/function_thread.rs`), and releases the slot only while that
thread is neither runnable nor using CPU time, and the same holds of the worker's other threads and its descendants.

A sleep is the hard case. `time.sleep(5)` waits for no task, but `while not done: time.sleep(5)` deadlocks unless it lends,
and nothing tells them apart until the first sleep ends. So a function's first timed sleep keeps the CPU, and its later
sleeps lend it. Users can bear that error: a task that lends while it sleeps is using no CPU, whereas a deadlock never ends.

## The cost

An `await` or a future releases the slot about 20 ms later, or a few tenths of a second after long computing. A loop of sleeps releases
it one sleep later. A task that keeps any thread or process spinning while it waits for a future keeps its CPU, as on Ray.

## The test

`test_a_task_that_computes_beside_a_wait_keeps_its_cpu`, `test_a_task_that_polls_a_future_releases_its_cpu` and
`test_a_task_that_is_busy_elsewhere_or_asleep_beside_a_future_keeps_its_cpu` in `tests/scheduling/test_waiting_tasks.py`.
