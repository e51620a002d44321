# Waves, zones and patience

The runs began on d7430de5, with real processes in network namespaces, on four cores of a busy machine. "Before" is d72fe1cf. No run gave a wrong answer or lost saved data.

## What broke

- [A kept stage gave way, and freed nothing](../bugs/kept-stage-gave-way-but-was-not-trimmed.md), so a job that used to fit its disks failed.
- [A kept stage stayed for as long as its job](../bugs/kept-stage-was-never-freed.md).
- [Patience outlasted a queue's timeout](../bugs/patience-outlasted-a-queues-timeout.md).
- [Futures of lost pieces blocked their caller](../bugs/patient-futures-blocked-their-caller.md).

These are left:

- [A stand-in waits for a piece that its silent creator had dropped](../bugs/stand-in-waits-for-a-dropped-piece.md), as it did before.
- Each process has a clock of its own. With a patience of 20 s, a driver that waited for a task's `get` had its error after 54 s, and other waiters after 34 to 39 s.
- A task that may not be retried, or an actor's method, still fails with `TaskInterruptedError` when its own patience runs out.
- The chained shuffles on disks of 76 or 85 MiB run out of room with no fault at all, in 9 of 12 runs, and before in 7 of 8. A likely reason is that a node
  waits for room only if some owner keeps lineage on it.

## What held

| Trial | Result |
|---|---|
| Three chained ragged shuffles on 7 nodes, with three waves of two nodes that were killed, powered off, or frozen for 4 to 25 s. The draws covered idempotence, zones, streams, dropped pieces and a worker as owner. | 26 of 26 were right, and left nothing stored. |
| The same, with adopted results | 6 of 6 were right. Two more were spoilt by a change of the checkout. |
| The same, with an heir | 6 of 8 were right, and two never ended. In the three of those six in which the creator went silent, its results were still stored a minute after the heir dropped them. |
| Nondeterministic maps, with both holders of some stripes cut off for 60 s | Every reader got the first bytes. |
| `bench/waves.py`, 1,500 by 1,500, with 3 of 12 machines lost in either stage | Both were right. |
| Pauses of 9 s among 8 nodes that held 600 MiB | One node cost 80 MiB of copies, and four cost 28. As many new objects fitted afterwards as before. |
| A loss while those disks were filled, and then another | Nothing was lost or left. |
| Puts, actors' results and puts, items and stripes of 10 B to 1.5 MB, and then the loss of their zone. The other zone was small, late, full, drained, lost in part, paused for 8 or 25 s, or unnamed. | Nothing was lost in 8 of 8. |
| About 40 kinds of waiter, with Dask and both pools, behind a partition. 29 of them also with no node, and with a patience that ran out. | Only the faults above. |
| 500 patient seeds from 20000100000, and 150 seeds with waves from 9500100000, after the fixes | None failed. |

The pacing of heartbeats, the choice of homes, the generator's wait for its caller and the rule on unread inputs were only read, and nothing wrong was found.
The largest seeds have 70 nodes, and so hardly reach the pacing.

## The changed tests and rules

| Change | Verdict |
|---|---|
| The oracle lets a rerun wait after a move | Rightly replaced. It excuses only a transient error, for 15 s, where the rule against early repeats forbids the rerun. |
| The oracle lets a lost attempt's streamed inputs be freed | Rightly replaced. It needs another attempt to have returned, and a program that is shown the freeing still fails the seed. |
| Patient seeds have a longer deadline | Right, and no other seed is touched. But nothing checked that they waited, so the oracle now does. It still gives a final loss the longer deadline. |
| The test that a suspect's stripe is not copied | Rightly replaced, with tests of the allowance. |
| `test_the_closures_of_finished_tasks_do_not_pile_up` | Rightly replaced. Its old budget was above its limit. It has the same work and limit, now at every step, and 1,170 MiB of closures would still fail it. |
| `cpus_are_a_limit` | Stricter. It excuses a part of the time that it did. |
| A pending future's objects, from 9 to 7, and small tables' own buffers | Stricter. |
| The two tests of a stage's width | Rightly replaced. They assert exact widths under the new rule, and still reach each old branch. |
| The slow disk's known issue "shows sometimes" | Weaker, since a cure would go unnoticed, but true. The bug showed in our one run. |
