# A resumed run missed a file that changed after it had been read

## How it showed

Old results were adopted after the later life had rebuilt a table, after a fix to a module that tasks load by its path, and after absent Zarr chunks had been written.
So they were with a folder that was moved into place and then written to, and with a listing that a writer had cached.

Found by black-box tests of resumed runs.

## The cause

A path was judged only as it was read, and only by whether its time was after the script's start. The ledger did not say what had been read.

## The fix

A worker records each path that it looks at, with the inode, size and times that it finds, or the text of a Python file. Each result brings the new *sightings* to the ledger, and its entry
says how many its worker had by then. Once a candidate's inputs are ready, a thread of the driver looks at those paths again. Any difference, or any sighting that was lost,
makes the task run. Times are only compared for being equal, so no clock matters. A path that changes during the attempt that looked at it bars the worker, unless it was that attempt's own temporary one.

The first build ran everything again after any edit to the script, because each worker looks for the script in order to quote it in tracebacks. Those looks are excused.

Not covered is a value that one task was given and leaves in a global for another. Tying each result to all its worker's earlier calls would cover it, but one changed call would then cost nearly the whole run.

## The cost

- Readers of files that the driver cannot see, or of which each machine has its own copy, run again unless they say `resume=True`. So do readers of a `working_dir`'s data, once a task of the later life may have had an effect.
- A writer that first looks for its file costs its worker's later tasks their adoption.
- Each new path costs a watched worker two more calls of `statx`, and takes room in the ledger. One check costs the driver a `statx` for each path that the waiting candidates' workers had seen,
  so a script that submits its readers strictly one at a time pays for the square of their number.
- Results and ledgers have a new field.

## The test

`test_resume_intake.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
