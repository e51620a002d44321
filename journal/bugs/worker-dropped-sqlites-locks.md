# A worker dropped SQLite's locks, and a commit was lost

## How it showed

Two actors of a submitted job shared a database in WAL mode in the job's folder. Both committed at once, and a confirmed row was gone.

Found by a black-box test of the fix for writes through a mapping.

## The cause

The worker opened and closed each mapped file to have its node look at it. Closing any descriptor of a file drops the process's POSIX locks on it.

## The fix

It sets the file's time of modification to what it is, which needs no descriptor.
That also has the node compare the contents, and so notice a write on a tmpfs, which changes no time.

## The cost

None.

## The test

`tests/fixed_issues/worker_drops_sqlites_locks_and_a_commit_is_lost.py`.
