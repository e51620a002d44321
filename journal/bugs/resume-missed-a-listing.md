# A resumed run missed a listing, a size, an old time and a worker's memory

## How it showed

A task listed a folder to which each life adds a file, and the next life was given the old list. So it was if the task asked for a size, read what `shutil.copy2` had put there,
or found a file's content where an unwatched task had left it in memory.

Found by a tester of resumed runs.

## The cause

[The first rule](resume-kept-a-reader-of-a-rewritten-file.md) saw only opened files, went by a time that programs can set, and overlooked the reads of unwatched tasks in the same worker.

## The fix

A task is not adopted if its worker has opened, listed, examined or missed a path that has changed since the script was started.

- The filter also shows the listener each `stat`, `access`, `readlink` and opened folder. The listener's own calls carry a mark in their unused sixth argument.
- It goes by the inode's time of change. A missing name counts by its folder, and a new link or a moved folder on the way counts too. Shipped files are known by their place and their fixed date.
- Searches for modules and for packages' metadata are excused, or one new file beside the script would bar the whole run.
- A node gives watched and unwatched tasks different workers.

| Option | Why not |
|---|---|
| Wrap `os.stat` and `os.listdir`, with no filter | It misses pyarrow and Polars. |
| Count the reads of unwatched tasks too | One reader with `resume=True` would bar all later stages on its worker. |
| Record what each task saw, and compare in the next life | It needs no clocks. But the paths are those of nodes that may be gone, and the ledger would grow with them. |

That left a clock that is behind the driver's, and a folder that is moved into place and then written to. So the last option [was built after all](resume-missed-what-a-later-life-changed.md).

Three things went wrong on the way. Python does not retry `stat` after a signal, so `os.path.exists` could have said False of a file that is there: those calls now block signals. Of 16 uses of common libraries,
Dask's import was barred because it searches with the backport `importlib_metadata`, and `inspect.stack()` because it looks for a file named `<string>`. Both are now excused, and so is a name missing from `/etc`, which the allocators of Polars and Arrow look for.

## The cost

Only the watched workers of a named run pay. In six runs of each on four cores of a busy machine:

| | Before | After |
|---|---|---|
| `os.stat` | 1.7 to 2.1 µs | 17 to 20 µs, once 147 |
| Opening a file | 14 to 28 µs | 18 to 22 µs, once 175 |
| Importing pandas inside a task | 0.29 to 0.34 s, once 3.6 | 0.34 to 0.63 s, once 1.05 |

A named run that has both kinds of task can have twice as many workers for a moment. A task that lists a folder which the run also writes to is no longer adopted.

## The test

`test_a_task_runs_again_however_it_has_learned_of_what_the_run_changed` and `test_a_signal_hides_no_file_from_a_watched_task` in `tests/api/test_resume.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
