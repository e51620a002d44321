# An appended folder hid installed modules

## How it showed

A driver appended its `working_dir` to `sys.path`. It imported the standard `colorsys`, and its tasks the folder's.

Found by a black-box test of a job's surroundings.

## The cause

Only the folders before the standard library were compared with the `working_dir`.

## The fix

All earlier folders are compared. Workers pass over the copy for the names that those have, and refuse the import if the
node has no other.

## The cost

A Python program that a task starts still finds the copy first.

## The test

`tests/api/test_surroundings.py`.
