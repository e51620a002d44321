# A paused undo deleted a later write's files

[Markers](../markers.md) have replaced the repair that this describes. b26e5de2 has it, and its tests.

## How it showed

A write with fixed file names was interrupted in its commit, and its driver was paused while it removed its files. A second run wrote the same
names and succeeded. When the first went on, 5 of the 200 confirmed files were left.

Found by a review of the commits of Ray Data, with real drivers.

## The cause

An undo reads once which of its names have been taken over, and then removes the others by name.

## The fix

The undo marks its intent before it reads that. A write takes its names over first, and then looks for the mark, so one of them sees the other.
It waits up to 20 s for such an undo, and otherwise raises before it has committed anything to that folder.

**Still open:** a driver whose node has been silent for 15 s counts as ended, and is not waited for.

## The cost

One more listing of an output that has another write's intent.

## The test

`tests/libraries/test_markers.py` has this case, under the rule that has replaced the fix.
