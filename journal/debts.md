# A worker ends as a Python program, and the driver keeps its last word

## The problem

A job's end killed its workers, so Treadle had to guess which of their threads and children were idle, and flushed a busy actor's files from
another thread. b26e5de2 has that design. It patched `Thread.start`, `Future.cancel`, `Popen.__init__` and the work items of the executors, searched the
heap for pipes and for seven kinds of compressed file, and read `/proc/PID/maps` for semaphores. The node followed each listed thread and
process by its id, and the zygote judged them again by their start times. Ten lines of the known issues were silent losses that these guesses
missed, and three were correct jobs that they failed.

## The choice

**A worker that has anything left ends as a Python program before its job does, and then says what is still there.** Python ends its own pools, so
nothing need be guessed about them. For crashes, each worker tells the driver its *debts* ahead of its result: left work, and a file that its actor has open for
writing. The last word stands, so nobody needs to know how a worker has gone. The driver passes left work on to its command's node through the pipe for notices, which also
covers a driver that is killed, and one on another cluster.

**An actor exits as a program, between calls, or is killed and runs nothing.** Before it is killed, a thread takes the GIL for good and asks the kernel for
files that are open for writing.

| Option | Why not |
|---|---|
| Hold each result until its threads have ended | A module's pool would hang it, or cost a new worker for each task. |
| Have nodes wind workers down after the job's end | A left thread could no longer submit or get, and what it printed would be lost. |
| Keep the node's account beside the driver's | The driver needs one anyway, for an actor on a silent node. The node's cannot reach a command on another cluster. |
| Have every actor that is still in use exit as a program | Its stale buffer would overwrite a retry's file, where b26e5de2 killed it. Only one with left work exits. |
| Let a dropped actor exit if its unfinished call only waits for an input | The same late flush. It is killed, and its output fails the job. |
| Fail the job for any dropped actor on a silent node | The loss of a machine would fail nearly every job with a pool of actors. |
| Call `threading._shutdown` | It has no time limit, and it closes the executors first, so a left thread that uses one fails, and the job succeeds. |
| Count an actor's executors only between calls | Work that one call leaves beside an endless one would be killed unseen. Work that nobody waits for counts there too. |

### A failed task's writers

A flush before the error leaves settles a plain file, but a compressed one has its ending to write, and a bucket's has everything. Such writers are
held, with the offset and the size of their files (`_worker/doubted_writers.py`). One whose file has changed, while its offset has not, gets a
descriptor that cannot be written. An upload is dropped unless a later task has written to it.

| Option | Why not |
|---|---|
| Close them as the task fails | Later tasks would fail on a shared log. |
| End the worker with the task | Each failure beside a compressed log would cost a process and its globals. |
| Ask the bucket whether the object has changed | The retry's worker may be uploading at the same moment. |
| Fail the job when a writer is dropped | That is the right outcome of an ordinary retry. |
| Settle only when the kernel lists a new file (14b8055e) | It missed an upload, and a second attempt at the same path. The collector's young generations show new writers instead. |

A writer that a task had kept and returned is not put in doubt by a later failure.

### A file that a function keeps

Up to 6351fa91 only an actor's files were debts. A function's was lost in silence if its worker crashed or was busy, if `atexit` functions were
slow, or if the last write failed. Now the `poll` that counted descriptors also says which may be files, and `_worker/kept_files.py` follows those.

| Option | Why not |
|---|---|
| Fail for every open file | A log, or a cache in SQLite, would make each lost machine fail the job. A plain file is flushed before each result, so one for appending owes nothing. |
| Excuse every file in append mode | A compressed one still has its ending to write. |
| Close kept files after each task | Later tasks use them. |
| Ask the kernel after a brief task only if the collector's count of young objects has moved (894cb7d4) | That missed native objects and raw descriptors. Now one `poll` asks about as many of the lowest free numbers as the task had time to take. |
| Ask as results leave, on the link's thread | A file may then be the running task's own, whose crash is no loss. |
| Ask about the numbers below 256 (894cb7d4) | A task can open many and keep only the last. `select` says how large the kernel's table has grown. |
| Make every `atexit` function a debt | Most libraries have one, so any crash would fail the job. They are a debt once they have run for a second. |
| Drop a stale writer with only a warning | Its file may have had other tasks' rows. |
| Fail at the exit for each descriptor that no Python file has | Locks, raw descriptors and databases would fail jobs without any fault. |

An empty task costs its worker 111, 135 and 138 µs alone, against 129, 141 and 137 before, and 7.8, 7.6 and 8.2 µs in a batch, against 8.0, 7.6 and 8.0.
The `poll` after each brief task came later. A system call takes 0.3 µs here. At a load of 400, a batch's task took 8.1, 9.5 and 10.8 µs, against 8.0, 7.8 and 8.5.

The first version took the exit for payment. But a compressed stream of pyarrow's left 0 bytes where Python leaves 23, since Python frees such
objects and a worker does not. The collector does not list them, so they are found through their holders, and closed, as are h5py's and netCDF4's files.
While the kernel still lists a descriptor that no Python file has, `_worker/native_exit.py` goes on: it closes every extension's object that has a
`close`, frees those with finalizers, then all native ones, and runs C's exit handlers. 894cb7d4 stopped after the first, and lost such files in silence.
`Py_FinalizeEx` would miss what the extension's caches hold, and would finish the writers that have been given up.

An upload has no descriptor. fsspec's files and a `ParquetWriter` show in their classes' reference counts, and a bare stream of pyarrow's in nothing.
So the exit searches the heap for those, and fails the job. To close one on S3 hung, since pyarrow's `atexit` function had ended its client. To search after each task would cost it tens of milliseconds, so a crash before
the exit is not noticed. `test_a_bare_stream_of_arrows...` shows that `multiprocessing` makes no object even without a crash, and exits with 0.
Plain Python 3.11 with pyarrow 27 on MinIO had not exited after 12 s, and the key did not exist. It also drops a kept file of s3fs, with status 0.

## What it costs

A worker's CPU time for each empty call, in µs, in three alternating runs of the `quick` build on a busy machine:

| Calls | b26e5de2 | Now |
|---|---|---|
| Tasks, one at a time | 105, 119, 117 | 127, 113, 121 |
| Tasks, 20,000 at once | 6.0, 7.2, 7.0 | 7.1, 8.0, 6.7 |
| An actor's, one at a time | 112, 120, 106 | 144, 145, 126 |
| An actor's, at once | 5.7, 4.8, 3.9 | 5.3, 6.0, 5.3 |
| An async actor's, one at a time | 267, 260, 294 | 279, 279, 308 |

A brief task's round trip has one more system call, 19 against 18: a `poll` that counts the open descriptors. We found no way to see a kept
file without one, since a file can be opened in a few microseconds.

An actor lists its descriptors for at most a fiftieth of the time, unless they have plainly changed. `shutdown` took 0.03 s after a plain task and 0.04 s after
one that imports pandas, as before. With joblib's idle pool it took 0.15 s, against 0.04 s.

- Left work that never ends delays `shutdown` by 20 s for a thread or an executor, and by 2 s for a process.
- An actor's endless work in an executor fails its job. Python would never exit.
- While a function runs, a debt can be paid only if nothing at all is at work. So a crash can be blamed on an earlier task's thread that had ended.

## What is left, and why

- **A `multiprocessing` child with `daemon=True` is ended with its work undone, and the job succeeds.** Python 3.11 does the same with the same
  function: status 0, and no upload. `tests/fixed_issues/daemon_child_ends_as_in_python.py` compares the two.
- **A crash just after a daemon or an actor's thread has started a process is not reported.** Such a thread may be killed at any time. No result
  depends on it, so no observer outside can tell that crash from one a moment earlier, in which the process was never started.

## Wrong guesses

- A cancelled task's shell was excused, but not its children, which became orphans just after the look. The whole tree is excused now.
- A process that was exiting was taken for ended, although it had yet to leave its children to the zygote.
- A worker whose exit had run out of time was asked again, which doubled the wait to a minute.
- Finishing every file let a failed task's, which a cycle held, overwrite its retry's. Such files are now flushed and collected before the error leaves.
- The lowest free descriptor missed a file that was opened beside another, since closed. One `poll` now counts the first 256.
- The count at a worker's start could include a memory file that had just come over its link. A kept file then made up the number, and was lost:
  in 65 of 3,552 workers, with 24 on two cores. With such descriptors left out, none of 2,352 lost one.
- The program's `gc.freeze` hid its files, and an async actor with no threads was not watched, although its coroutines can begin work. Watching it took a batched call from 46, 51 and 61 µs of CPU to 57, 61 and 84.
- A worker stayed until the driver had acknowledged all its news, so a paused driver held up a drain for workers that owed nothing. It now stays only for a
  change of its debts. The rest only starts or ends a wait for that worker, which its death ends too. Having the node keep the news, as it keeps kills, was not
  built: a kill may arrive twice and late, but debts must arrive in order, and before the news of the death.

## The tests

`tests/objects/test_exits_with_the_job.py`, `tests/objects/test_kept_files.py`, `tests/objects/test_dropped_actors.py`, `tests/faults/test_receipts_for_processes.py`, and the unit tests in
`owner/actors/debts.rs`.
