# A Dask graph's chunks pile up while a few readers are slow

## How it showed

`test_chunks_are_freed_while_the_graph_runs` once saw 318 MiB stored, where it allows 300. With five readers that sleep for 2 s, the same graph
stored 290 to 580 MiB, against 100 to 176 MiB without.

Found by a run of the CI.

## The cause

The scheduler limits the root tasks that are unfinished, and not the chunks that are unread (`_PendingTasks.wait_for_room`). That slow
readers caused the failure in the CI is an inference from its first reading, which was already 298 MiB.

## The fix

None has been tried. The test is unchanged, and can fail again.

## The cost

None.

## The test

`tests/known_issues/promise/dask_chunks_pile_up_before_their_readers.py`, which is expected to fail in most runs.
