# A resumed run kept the reader of a file that it had written again

## How it showed

A task wrote random bytes to a file and returned its path. The script got the path and gave it to a reader. In the next life the writer ran again and
the reader was adopted, so its result was not what the file held. The same happened if the driver wrote the file.

Found by a tester of resumed runs.

## The cause

Only refs tied a task to an effect. The manual called such a file an outside input, which it is not.

## The fix

The worker's filter also shows it each file that is opened for reading. If the file's time is after the start of the driver's process, no
attempt that ends in that worker from then on is recorded. Reads by tasks that are not watched, such as those with `resume=True`, do not count.

| Option | Why not |
|---|---|
| Doubt whatever is submitted after a task has written a file | It misses the driver's files, and one log file would bar the whole run. |
| Python's audit hook for `open` | It misses pyarrow and Polars. |
| Doubt only the attempt that read the file | Tasks often load a model or a table once for each worker. |
| Go by the time at which the inode changed | Shipped files are unpacked after the start, and a new hard link to a package's file changes that time too. |

The C library opens files under `/proc` and `/sys` while it holds its allocator's lock. So the listener allocates nothing for a read, and installs the
filter itself once its own thread has started. Listings and `stat` were not watched, since every import makes those. [A later fix](resume-missed-a-listing.md) watches them too.

## The cost

A run that writes its own inputs adopts next to nothing, unless their readers say `resume=True`. With a load of 200 to 380 on 32 cores, in three runs each, opening a file
took 36 to 47 µs in a named run and 4 to 13 µs otherwise. Importing pandas inside a task took 1.3, 1.6 and 3.3 s against 0.9, 1.2 and 3.5 s.
With a handler on a timer of 100 Hz, 37 to 61 of 20,000 native calls of `open` failed with `EINTR`. Python retries its own.

## The test

`test_a_task_runs_again_if_its_worker_has_read_a_file_that_the_run_wrote` in `tests/api/test_resume.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
