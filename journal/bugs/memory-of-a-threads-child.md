# The memory of a process that a thread had started was not counted

## How it showed

An async actor started a process that held 900 MiB under a limit of 300 MiB, and nothing stopped it.

Found by the independent review of a92818d.

## The cause

The kernel lists a child under the thread that started it, and the sampler read only each main thread's list.

## The fix

The sampler reads the list of every thread. It also counts the orphans that carry a worker's mark.

## The cost

A sample reads one more file for each thread. The sampler's pauses grow with its own CPU time.

## The test

`test_a_process_that_another_thread_started_counts_too` in `tests/scheduling/test_out_of_memory.py`.
