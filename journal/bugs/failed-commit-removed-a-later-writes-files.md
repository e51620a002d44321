# A stopped job's failed commit removed its successor's files

## How it showed

A driver was paused in a commit, and its run was started again. It woke, found itself stopped, and deleted the new run's files of the same names.

Found by a black-box test of the fix that undoes a failed commit.

## The cause

The undoing removed every target that had been missing when the commit began.

## The fix

It first runs an empty task, which a stopped job cannot.

## The cost

A stopped job's commit is not undone.

## The test

`tests/fixed_issues/failed_commit_removes_the_files_of_a_later_write.py`.
