# An attempt's report carries what it used, and its owner sums that up

## The problem

A tester planted a straggler, a reducer with half of the data and 1.5 GiB of spill in a nightly job. Afterwards the history had only
counts of tasks. `timeline()` had to be called by the job itself, and its slices have no input size, so skew and a straggler looked the
same. The only figure for spilling was a gauge for each node, which read 0 B.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep every attempt in the history | A million small tasks would fill the history's 32 MiB. |
| Each node keeps histograms, and they are gathered when the job ends | It costs the driver nothing, but asks 400 nodes at every job's end, loses a dead node's part, and gives a job whose driver was killed nothing. A node cannot see the time in the owner's backlog, which is most of a task's wait. |
| The owner keeps histograms, and the driver's usual report carries their summary | **Chosen.** It needs no new path to the history, and works for running and lost jobs. |

A small task's `Usage` is all zero, and then takes one byte on the wire and no allocation. The owner finds its function by name, adds to
two histograms of 16 buckets for each doubling, to one of 64 steps of time, and to five sums for its node. Workers that own tasks send
theirs to the driver every 2 s, or with a result if the subtasks ran for 0.1 s.

A node tells an owner of each spill file, by at most eight sample records. Naming each part would give the driver of a shuffle of
10,000 maps on 400 nodes four million lookups.

## Naming the cause

The same long task is a hot key if its input is large, a slow machine if its node's other tasks are long too, and otherwise a straggler.
[The manual](../docs/sharing.md#why-a-job-was-slow) has the thresholds. They are applied when a profile is read, apart from the comparison of nodes.

Comparing nodes' mean times would blame whichever of 400 nodes drew one long task, and such a node also runs few. So nodes are compared by
the mean logarithm of their times, less what larger inputs explain, and must differ by five standard errors. In the unit test, none of
180 jobs with uniform, exponential and Pareto times on 4 to 400 equal nodes blames one, and a node that is three times as slow is found
among 2, 4 and 400. A slow node that ran only one call of a function is named as a straggler's node.

Backups are spilled early on purpose, and nothing waits for that, so only bytes that were spilled for lack of room can make spilling a cause.

## Wrong guesses

- We summed a task's pieces in its worker, and a reducer of 16 MiB was called a straggler with 32 bytes of input. Bulk pieces are copied out
  as they arrive, and leave tickets in their places.
- `Usage` was first stored inline in the report, which made every message 16 bytes larger than a pointer to it does.
- Resetting the kernel's high-water mark would give each task's exact peak of memory. We left it, since programs read that mark
  themselves. So memory is known only for an attempt that raises the mark or meets one of its node's samples.
