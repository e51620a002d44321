# Daft's checkpoint skipped rows that were never written

## How it showed

After one failed run, a query with `checkpoint=` succeeded with 100 of 400 rows in its files, or none in its database.

Found by a black-box test of the writers.

## The cause

Daft's engine seals a task's keys when the task ends. Its files were committed, or its rows inserted, only later.

## The fix

Each worker replaces the checkpoint's path in its plan with one in its spool. The driver copies a task's seals to the checkpoint once its rows are in place. When a query fails, the files and seals of its finished tasks are committed.

Writing directly, as on Ray, would have doubled rows after a node's death.

## The cost

A driver that is killed during the query keeps no progress, and one that is killed between a commit and its seal repeats those rows. A data sink other than `write_sql` may keep nothing until it is finalized. So it is sealed only at its end, and a rerun repeats what it had taken before it failed. The replacement depends on how Daft encodes a plan.

## The test

`check/libraries/test_ended_writes.py`.
