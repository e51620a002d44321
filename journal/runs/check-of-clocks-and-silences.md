# Log: the check's excuses, clocks, long silences, and the rows that were never checked

This work was done independently of the fixes, against [the fixed list of promises](promises.md). It compares every
allowance in `check/` with [the only exceptions](../../docs/promises.md#the-only-exceptions), and adds the faults that the
check lacked. [check/PROMISES.md](../../check/PROMISES.md) has the rules as they are now.

## Bugs

| | Promise | What happened | Found by |
|---|---|---|---|
| K | B13, B16 | [An actor that was replaced after a pause lost the objects that it had passed on.](../bugs/replaced-actor-loses-its-puts.md) | Removing an excuse |
| L | B16, D7 | [A worker that was isolated for an hour freed what it had returned to its driver.](../bugs/isolated-worker-frees-what-its-driver-holds.md) | A staged partition of two hours |
| M | D58, D88 | [A slow clock kept jobs out of a full history, and made a name stand for an older job.](../bugs/job-history-is-ordered-by-the-time-of-day.md) | Setting a clock back |
| N | D38, D39 | [A drain waited for a driver that had lost power with its machine.](../bugs/drain-waits-for-a-silent-driver.md) | The check, on two machines |
| O | B15 | [Results with one copy were not computed again after every disk had been full.](../bugs/full-disks-make-results-unrecoverable.md) | The check, with a dead disk |

## The rule for a dead predecessor

d5756aa3 made the check report a node that lists its own dead predecessor as alive. The rule is right, but the check was
still not as strict as before it matched pids. It ignored the predecessors of a machine's other nodes and of a second
restarted machine, and it was off in a `--basic` run. Now every run also reports any listing in which all addresses look
alive while some successor is not. Those are exactly the listings on which the old check went on and the new one waits.

## Excuses that were removed or tightened

| Before | Now |
|---|---|
| An actor that was replaced after a silence counted as a dead owner. | It is no death, and allows no loss. |
| A nondeterministic stream could be late, with an error, at any time after a fault had hit its run. | Only from 10 s after the fault began until 5 s after it healed, as for any source that is out of reach. |
| Any long fault anywhere excused an actor's restart. | The fault must have ended that actor's process, or have hit its node or the links of the only other machine. |
| A pause of a task's owner could cost the task a retry. A pause of a caller could fail its call for good. | Neither is allowed, since a process that is paused gives up on nobody. |
| A worker could see any error in the second after its node was killed. | It may not be told of a final loss. |

One allowance is wider. The driver counts as the heir of a worker that was retired, for idleness or for memory, so the
driver's silence allows the usual error that is not final. It did so already after a drain. A review found that a
shortage of memory thereby also excused a file that was cut short, and the final loss of a small value whose owner lived. It
excuses neither now.

These allowances stay although the exceptions do not spell them out, because no design can avoid them:

- **A nondeterministic stream ends with `GeneratorDivergedError` when its run dies.** Its reader has items of that run, and
  no other run can continue them. The task has in effect no retry left. The only other answer is a mixed stream.
- **A paused instance of an actor finishes the one call, or the constructor, that it had been given.** The pause can fall
  between any check of the lease and the user's first instruction.
- **A worker sees an error just before it dies with its node.** The error cannot become anybody's outcome.

Three are as loose as a black box forces them to be. The history does not say where a task was queued, so before a task has
started, a fault of any node may have cost it a retry. It does not say where second copies are. And only the driver's
acknowledgement of a record is known, so clause (d) does not protect a ref that was returned only to another task.

## Runs

Each run was made once, with every node as its own process. Other work kept the load between 25 and 160 on 32 cores.

| Commit | Seed | Seconds | Machines and faults | Requests | Findings |
|---|---|---|---|---|---|
| d5756aa3 | 1801 | 720 | Five, one with eight nodes. 36 faults. | 299,159 | 140 violations, all from [one full disk](../bugs/one-full-disk-makes-results-unrecoverable.md). The tightened rules found no more. |
| d5756aa3 | 1811, the audit | 600 | Five. 26 faults. | 174,289 | Three reports of streams that ended with `GeneratorDivergedError`, which the audit does not know. |
| d5756aa3 | 1804 | 260 | Five. 12 faults: memory, a dead disk, suspensions and clocks. | 80,810 | 16 violations, from the full disk again. M. |
| d5756aa3 | 1807 | 420 | Two. 22 faults. | 62,804 | M. The new rule for restarts wrongly blamed a constructor that a suspension had held up, and was corrected. |
| d5756aa3 | 1810 | 330 | Five. 15 faults: pauses, suspensions and hasty restarts. | 97,103 | M. |
| b390f58a | 1813 | 560 | Two. 24 faults, of links, nodes and disks. | 73,659 | N. Three answers took 36 s for a driver on a lossy link, which is known. The other 22 violations were the check's own mistakes: see below. |
| b390f58a | 1816 | 520 | Five. 33 faults. | 191,360 | 60 violations, all from a full disk. |
| d5756aa3 | 1825 | 150 | Five. 5 faults: pauses and suspensions. | 46,634 | K, 6 times. This run shows that the workload `replaced_owners` finds it. |
| b21c8a62 | 1819 | 420 | Five. 16 faults: partitions, pauses, a suspension, clocks, memory, kills and a slow link. | 124,270 | None. |
| 3c55a6dc | 1822 | 300 | Five. 16 faults: full disks, a dead one, and kills. | 92,593 | 6 violations, all O. |

M showed when these histories were judged with `jobs_stay_in_order`, which was written after them. b390f58a has the fixes
of K and M, and b21c8a62 also has those of L and of the one full disk.

The check made three mistakes in seed 1813. Two are corrected.

- It did not record a driver's move to a node until that node had caught up, so it took an only copy to be on the wrong
  machine (3 violations). It now records the move at once.
- The new rule for restarts did not know that, of two machines, each gives up on the other when either loses packets (18).
- A chain of six tasks took 42 s while the whole load had only two CPUs. It made steady progress and had lost nothing, but
  the check takes any such wait for a hang (1). That rule is unchanged, so a run on two machines can report this again.

## The rows that were never checked

| | Found at d5756aa3 | What checks it from now on |
|---|---|---|
| B25 | **Held** in part. 200 real nodes on 20 machines ran a shuffle of 400 by 400, also through a power cut, and gave up on no healthy node. 1,000 simulated nodes ran the main job. Nobody has run 1,000 real machines. | `treadle-sim shuffle 1000`, and `make check-promises NODES=72` |
| B26 | **Held.** Saved objects were ready at once while their owner, or the only node, was paused. The simulated main job needed 7,491 messages from its owner for 4 million objects. | `tests/objects/test_pushed_readiness.py` |
| D20 | **Held.** A node at a tenth of its speed was degraded after 1.5, 1.6 and 3.2 s, and its task started elsewhere 0.1 s later. | `tests/faults/test_slow_machines.py`, which does not time it |
| D44 | **Held.** Nothing was spilled at 76% of a store, and at 84% enough was. | `tests/objects/test_spilled_reads.py`, which has the 128 MiB too |
| D53 | **Held.** Beside eight jobs of hour-long tasks on two CPUs, 306 short tasks each took under 10 ms. | `bench/cpu_limit.py`, and `tests/scheduling/test_cpu_limit.py`, which does not time it |
| D64 | **Held.** Each line was shown and logged once, through pauses, partitions and the death of the driver's node. | `tests/faults/test_observing_faults.py`, and `tests/observability/test_output.py` for the rates |
| D65 | **Held** for a silent node and for retried tasks. A review found that `why` [reported a false deadlock](../bugs/why-reported-a-false-deadlock.md), and that `timeline` [left out nodes](../bugs/timeline-left-out-nodes.md). | `tests/faults/test_observing_faults.py` |

## Clocks

Timers, leases and deadlines use the time since boot, and no such time is compared between machines. Jumps to 1970 and by a
century, on a node or on a driver, caused no error (`tests/faults/test_clock_jumps.py`). Nor did hosts whose uptimes ranged
from none to 400 days. The time of day decides these things, apart from M: when a dashboard's link expires, the order of
merged logs, which local cluster counts as the newest, and which environment is dropped from a full cache. By reading, a jump
of 15 s while a driver is exiting could list its job as lost until the exit status arrives. A directed case did not show that.

## Silences of hours

`hours_of_silence.rs`, among the simulator's staged faults, partitions or pauses a machine or a worker for over two hours, or
suspends every machine at once. Only copies, lent and returned refs, waiting tasks and a suspended driver's job all lasted,
apart from L. Actors were not staged, and no real process was kept silent for an hour.
