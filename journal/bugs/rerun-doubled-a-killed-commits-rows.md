# A rerun doubled the rows of a commit that was cut short

[Markers](../markers.md) have replaced the repair that this describes. b26e5de2 has it, and its tests.

## How it showed

A driver of Ray Data or Daft was killed during its commit. Some files stayed, and the rerun added their rows again, with a checkpoint too.

Found by a black-box test of the writers.

## The cause

Files are placed one by one under new names, and only their driver knew which they were.

## The fix

A commit first leaves an intent in the output: empty folders whose names say who is adding which files. A later write
that finds an ended author's intent removes each of those files that it has repeated byte for byte.

Undoing the whole commit was rejected. A program that reads the output and appends only what is missing would then lose
rows in silence. Finishing it is impossible, since the staged bytes went with the job. Under a checkpoint the intent goes
just before the seal is written, since a sealed file may equal another by chance.

**Still open:** a rerun with other bytes, an object store, and an end between the intent's removal and the seal.

## The cost

A folder for every 14 files, or a few for each task under a checkpoint, and one more listing of the output. After a commit that was cut short, files of equal size are read once.

## The test

`tests/libraries/test_markers.py` has this case, under the rule that has replaced the fix.
