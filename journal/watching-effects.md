# Have the kernel tell whether an attempt had an effect

**Replaced by [marks](resume-marks.md).** b26e5de2 has this design.

## The problem

A resumed run may adopt a result only if its attempt wrote no file and started no process, since the script may have cleared its output
folder on its way back. A false "no effect" is a wrong answer. The writer may be pyarrow on a thread of its own, through a descriptor or a mapping
that an earlier task opened.

## The options

Only the last was built.

| How to know | Why not |
|---|---|
| Python's audit hooks | They miss all native code. |
| Replace the C library's functions | That misses the raw calls of Rust's and Go's libraries. |
| The counters in `/proc/self/io` | They miss `mkdir`, `rename`, `unlink` and mappings, and count printing. |
| fanotify, eBPF or tracepoints | They need privileges. |
| Landlock, or a filter that returns an error | They can refuse a call, but not report one and let it run. |
| A filter that raises `SIGSYS` | A child keeps the filter and loses the handler, so it would die at its first write. |
| Syscall user dispatch | It can be turned off and is not inherited, which is ideal. But it would have to emulate `clone` and signal masks in assembly, and a mistake kills the worker. |
| `ptrace` | It shuts out debuggers and profilers, and stops the worker for every signal. |
| **A seccomp filter that notifies a thread of the worker** | Chosen. It needs Linux 5.7 and no privilege. |

## The choice

An attempt is free of effects if its worker held no writable file when it began, made no call that changes a file while it ran, had no child
meanwhile, and has only daemon threads when it ends. The owner adds the calls to Treadle. Where the kernel refuses the filter, every attempt may have had an effect.

`write` is not watched, since nothing can be written that has not been opened. So printing costs nothing, and a writer pays only for its `open`.
The worker looks through `/proc` for what is still open only if it has had an effect since it last looked. Calls newer than Linux 6.5, `io_uring` and
unfamiliar `ioctl`s count as unknown. Bytecode, `/dev/null` and POSIX semaphores are excused by their paths.

Loading the function is outside the watch. That happens once for each worker, and not once for each task.
Opening a file for reading is no effect, but [is watched too](bugs/resume-kept-a-reader-of-a-rewritten-file.md).

## The cost

These are from four cores of a busy machine. A job that does not ask gets no filter.

| | Unwatched | Watched |
|---|---|---|
| A call that is not watched | 243 ns | 271 ns |
| Opening a file for writing, and closing it | 2.5 µs | 9.9 µs |
| Each attempt | | 4 µs |
| An attempt after one that had an effect, with pandas, Polars and SciPy loaded | | 3 ms |
| The main job at `--size 1000`, five runs in turn | 3.4 to 5.1 s, median 4.3 | 4.4 to 4.8 s, median 4.5 |
| The shuffle of tables at `--size 400`, likewise | 2.9 to 4.1 s, median 3.2 | 3.0 to 3.3 s, median 3.1 |

The clock cannot resolve a few percent here. In three profiles of the main job, the filter and the watch had 0.1 to 0.2% of the samples.
No map or reducer of those jobs was found to have an effect, with bytes, Arrow, pandas, Polars or puts.

The filter is not quite invisible, and cannot be removed:

- Without `CAP_SYS_ADMIN` it needs `no_new_privs`, so `sudo` fails in that worker.
- A signal can interrupt a call that waits for the listener, as on a FUSE file system. With a Python handler on a timer of 100 Hz, 7 of 20,000 calls of
  `os.utime` raised `InterruptedError`, and none did without the filter. Loops of 1,000 background jobs in dash and bash met none.

## Wrong guesses

- We meant to watch `fork` too. But a shell forks while `SIGCHLD` arrives, and does not expect to be interrupted there. `waitid` and the usage of reaped
  children show the same with no filter.
- We took any new file for an effect. Importing scikit-learn creates and removes a semaphore, which would have made each worker's first task unfit to adopt.
- Treadle itself keeps the node's log and its cache's locks open for writing, so those two are excused by descriptor.
- A call is counted before it runs. So a thread that an earlier task left may get its descriptor just after the worker has looked. The worker now first
  makes sure that such a call has returned.
