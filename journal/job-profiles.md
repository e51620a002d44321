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
[The manual](../docs/history.md#why-a-job-was-slow) has the thresholds. They are applied when a profile is read, apart from the comparison of nodes.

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

## The cost

The machine was busy with other work, and the clock could not settle this. These are twelve runs of `bench/micro.py` each, in turn, on four shared
cores, in thousands a second as least / median / most.

| Case | Before | After |
|---|---|---|
| Task round trips | 2.9 / 4.2 / 6.6 | 2.5 / 3.2 / 5.4 |
| Tasks from one driver | 67 / 116 / 131 | 60 / 100 / 151 |
| Tasks from many owners | 55 / 85 / 174 | 48 / 78 / 141 |
| Chain hops | 3.1 / 3.8 / 5.4 | 2.6 / 4.3 / 5.6 |
| Actor round trips | 3.4 / 4.2 / 4.6 | 3.1 / 3.8 / 6.4 |
| Actor calls | 97 / 160 / 240 | 128 / 164 / 228 |

So we sampled all processes with `perf record`. `Owner::on_attempt_ended`, into which all of the summing is inlined, has 0.42% of the CPU time for tasks from one
driver, 0.60% for actor calls and 0.14% for round trips. That includes what it did before, and leaves out one comparison of names and a few additions in the worker and the node.

Running both builds at the same time on the same cores, and comparing the CPU time of all their processes, was far steadier. These are ratios of new to old, as least / median / most.
The new build also had the commit that adds `patience`, so they are upper bounds. The limit was 5%, and the aim of 1% is missed for tasks in bulk.

| Case | One core | Four cores, 10 runs |
|---|---|---|
| Task round trips | 0.97 / 1.00 / 1.03 in 15 runs | 0.61 / 1.14 / 1.36, which says nothing |
| Tasks from one driver | 1.02 / 1.025 / 1.04 in 9 | 0.97 / 1.04 / 1.05 |
| Tasks from many owners | | 0.96 / 1.02 / 1.11 |
| Chain hops | 0.96 / 1.00 / 1.03 in 9 | |
| Actor calls | | 0.88 / 0.97 / 1.27 |
