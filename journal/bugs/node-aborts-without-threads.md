# A node aborted when a task had used up the threads

## How it showed

Under a limit of 200 processes and threads, a task started threads until it was refused. The node aborted at its next
blocking job, with every object in it.

Found by the independent review of a92818d.

## The cause

Tokio panics if it can start no thread for blocking work and has none, and the daemon's idle threads expired after 2 s. The
bulk lane's runtime started its threads on first use, which could panic too.

## The fix

The daemon starts both runtimes at once, and keeps one blocking thread alive. Tokio then queues the work when it is refused a
thread.

## The cost

An idle node has two more threads, and one of them wakes every 2.5 s. While no thread can be started, each step of a
spill or a load waits up to that long.

## The test

`test_a_node_outlives_a_task_that_uses_up_its_users_threads` in `tests/faults/test_unfit_nodes.py`.
