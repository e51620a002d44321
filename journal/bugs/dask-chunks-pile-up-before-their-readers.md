# A Dask graph's chunks pile up while a few readers are slow

## How it showed

`test_chunks_are_freed_while_the_graph_runs` once saw 318 MiB stored, where it allows 300. With five readers that sleep for 2 s, the same graph
stored 290 to 580 MiB, against 100 to 176 MiB without.

Found by a run of the CI.

## The cause

The scheduler limits the root tasks that are unfinished, and not the chunks that are unread (`_PendingTasks.wait_for_room`). That slow
readers caused the failure in the CI is an inference from its first reading, which was already 298 MiB.

## The fix

A root also waits while two chunks for each CPU have been made and have readers that are unfinished (`_dask/backlog.py`).
Only stages whose turn has come count as readers. They need no later root, so the wait always ends, and a shuffle's maps
are not held back for its reducers. The graph above stored 156 MiB, where 0.1.0 stored 612 (one run each).

These counts were rejected on paper:

| Count | Why not |
|---|---|
| Every unfinished task | One long chain fills it, so independent chains run one after another. |
| Tasks whose inputs are all ready | Chunks pile up when every reader also needs one slow input. |
| Only the roots' own chunks | The pile moves one step down the graph. |
| Unread chunks alone | One slow task with many inputs leaves the cluster idle. |

So the backlog is the smaller of two numbers: the unread chunks, and the tasks that keep one.

## The cost

A few dictionary operations for each edge of the graph, but none for a shuffle's pieces. If the readers queue behind slow
tasks on one node, other nodes now idle where they used to make more chunks.

These are the best of three runs in seconds, in three rounds with 0.1.0 in turn, on 4 CPUs of a machine at a load of 90. They include
[the settings](dask-tasks-missed-the-drivers-settings.md), and are noisy. Very short tasks seem to take a tenth to a fifth longer.

| Graph | 0.1.0 | Now |
|---|---|---|
| 4,000 trivial calls | 2.25, 2.08, 2.17 | 2.56, 2.65, 2.14 |
| A shuffle of 100 partitions | 0.58, 0.33, 0.43 | 0.63, 0.36, 0.40 |
| `(a + a.T).mean()` of 256 chunks | 0.44, 0.23, 0.49 | 0.60, 0.33, 0.43 |

## The test

`test_chunks_are_not_made_while_earlier_ones_are_unread` in `tests/libraries/test_dask.py`, and the two tests of the
backlog in `test_dask_parts.py`.
