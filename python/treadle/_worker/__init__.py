"""What runs in a worker process, and in the zygote that workers are forked from.

The extension receives tasks, decodes their arguments and encodes their results. This package only decides what to call
for each task, and on which thread.

| Module | What it is for |
|---|---|
| `zygote` | The process that a node starts. It forks workers, and reports how each of them ends. |
| `process` | A worker's main function. It applies the job's settings, and then runs functions or hosts one actor. |
| `actor_host` | Holds an actor's instance, and runs its calls on the main thread or on a pool of threads. |
| `async_actor_host` | Runs the calls of an actor that has `async def` methods, on an event loop. |
| `generators` | Wraps generator functions for `num_returns="dynamic"` and for backpressure. |
| `lacks` | Tells which exceptions are due to the state of the machines. |
| `captured_refs` | Finds the refs that only the worker's cached functions can reach. |
| `left_work` | Says which threads, executors and processes are at work besides the tasks. |
| `waking` | Holds a function that wakes from a pause until it is known whether its attempt still counts. |
| `doubted_writers` | Keeps the writers that were open as a task failed from spoiling the files of its retry. |
| `writers`, `kept_files` | Find the program's open writers; follow the files that functions have kept open. |
| `native_exit` | Finishes the files that native code has kept open. |
| `wind_down` | Ends a worker's program as Python would: its threads, its `atexit` functions and its open files. |
| `zeroed_arrays` | Keeps what earlier tasks left in memory out of new NumPy arrays. |
| `thread_pools` | Which task a thread pool's work belongs to. |
| `output_pipes` | The pipes that capture a worker's standard output and standard error. |
"""
