# A later write deleted a rerun's files

[Markers](../markers.md) have replaced the repair that this describes. b26e5de2 has it, and its tests.

## How it showed

A driver of Ray Data froze in its commit. A rerun wrote the same file names and succeeded, and the first driver was
killed. The next day's write had the same bytes under other names, and removed all the rerun's files.
Found by a black-box test of the fixes to the writers.

## The cause

An intent holds only names, and it stayed while its author lived. The later write took the files for the dead commit's.

## The fix

Before it commits, a write marks its own names as taken in every intent that it finds, whether or not that has ended. It
removes an intent that it cannot mark.

**Still open:** a writer that leaves no intent, such as pandas or Dask, marks nothing.

## The cost

One more listing of the output for each write of Ray Data or Daft.

## The test

`tests/libraries/test_markers.py` has this case, under the rule that has replaced the fix.
