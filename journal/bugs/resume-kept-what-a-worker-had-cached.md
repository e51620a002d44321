# A resumed run kept what a worker had cached from an actor, a child process or SQLite

## How it showed

A helper fetched a salt once in each worker. The next life had another salt, and ran only each worker's first task again, so its results had both.

Found by black-box tests of resumed runs.

## The cause

A call to Treadle or a child process counted only against the attempt that made it. A file that was opened for writing did not count as read, and SQLite opens every file so.

## The fix

Writes bar the attempt, and inputs outside the key bar the worker. No later result of a worker is recorded once it has submitted a task, called or looked up an actor,
started a process, or made a system call that hides what it reads. Any opening through which a file's old contents can be read counts as a read.

## The cost

Such a worker's later tasks run again, even if they used nothing of that. Importing NumPy, pandas, Polars, Arrow, SciPy, scikit-learn, Dask, Zarr or xarray bars none.

## The test

`test_a_life_sees_only_its_own_nonce` in `test_resume_intake.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
