# One unreadable file kept new jobs off the disk

## How it showed

After a restore with read-only files, every later job was gone at the next restart.

Found by a black-box test of the operator's tools.

## The cause

A node that could open none of the files made no new one.

## The fix

It makes one, unless the file that it cannot open is the one that has just failed under it.

## The cost

None. The unreadable file still causes a warning until it is mended.

## The test

`test_new_jobs_are_saved_beside_an_only_file_that_cannot_be_opened` in `tests/faults/test_damaged_history.py`.
