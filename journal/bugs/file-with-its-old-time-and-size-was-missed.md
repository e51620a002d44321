# A file that kept its time and size was not seen as written

## How it showed

A job replaced a shipped file with one of the same size, after `shutil.copystat`. It succeeded, and the new contents were deleted.

Found by a black-box test of the fixes to submitted jobs.

## The cause

The search went by a file's path, size and time of modification, all of which a program can keep.

## The fix

The fraction of a second in an unpacked file's time is a hash of its contents. A file whose inode has changed since the copy was sealed is read and compared. The inode's time alone would fail a job for a `chmod`.

## The cost

Each copy is read once as it is made, and waits for one tick of the clock. A file whose mode has changed is read in every search. One such replacement in a million has the same hash, and none is seen on a file system that keeps only whole seconds.

## The test

`tests/operations/test_written_files.py`.
