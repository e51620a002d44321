# A task that computed beside a pending future lent out its CPU

## How it showed

Three tasks that each made a future, or started a waiting thread, and then computed all ran at once on a node with one
CPU.

## The cause

The fix for [waits that kept their slot](wait-keeps-its-slot.md) counted a wait on any thread as the function's own.

## The fix

A thread that waits samples the function's thread (`session/function_thread.rs`), and releases the slot only while that
thread is neither runnable nor using CPU time.

## The cost

An `await` or a future releases the slot about 8 ms later, or up to 130 ms after long computing. A loop that polls a
future and never sleeps keeps its CPU, as on Ray. A function that sleeps, or leaves its computing to other threads or
processes, still lends its CPU while a future is pending, since that looks exactly like a wait.

## The test

`test_a_task_that_computes_beside_a_wait_keeps_its_cpu` and `test_a_task_that_polls_a_future_releases_its_cpu` in
`tests/scheduling/test_waiting_tasks.py`.

One case is still open: a task that sleeps, or computes in another thread, beside a pending future lends its CPU.
`tests/known_issues/promise/task_beside_a_future_lends_its_cpu.py` shows it, and is expected to fail.
