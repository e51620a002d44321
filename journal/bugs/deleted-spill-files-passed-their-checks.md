# Deleted spill files passed their checks, and were then lost

## How it showed

One node's spill files were deleted, and the other node was drained. The drain succeeded. After more spilling, a third of the
objects were lost for good.

Found by an independent tester of operations.

## The cause

The node still had the files open, so they passed the check that the drain asked for. It later closed them to open others.

## The fix

A node never closes a file that has been deleted or moved until its replica is freed, so what has passed a check stays readable.

## The cost

Each such deletion can take up to 256 more descriptors, and their blocks stay in use.

## The test

`an_open_file_that_someone_else_has_deleted_or_moved_stays_readable_however_many_others_are_opened` in `daemon/disk.rs`.
