# Log: the black-box checks, after the fixes

These runs were made and judged independently of the fixes, against [the fixed list of promises](promises.md). Each was
made once, with a new seed, and with every node as its own process. "The check" is `make check-promises`, with its whole
load. "The audit" is the second checker, which made the runs in that list, and which deals two faults at once. Other work
kept the load between 38 and 268 on 32 cores. The audit measured no starvation of its own, and the check found nothing late.

| Commit | Checker | Seed | Seconds | Faults | Requests | Findings |
|---|---|---|---|---|---|---|
| 9b94045 | The check | 1726 to 1728 | 540 each | 84 | 527,418 | 59 violations. 1726 had A, 1727 had none, and 1728 had A, C and F. |
| 9b94045 | The audit | 1751 | 600 | 20 | 170,481 | D (4 requests), and G once. |
| 9b94045 | The audit, with drains, restarts, pauses and bad links | 1753 | 600 | 26 | 172,612 | G once. |
| 9b94045 | The check, `--only hasty-restart`, with F corrected | 1742 | 150 | 35 | 46,534 | 2 violations, both B. |
| 26c0946 | The check, with F corrected | 1729 to 1731 | 399 each | 60 | 396,915 | 1 violation, E, in 1730. |
| 26c0946 | The audit | 1752 | 420 | 16 | 123,819 | G once. |

No run had a wrong value, a mixed stream, a damaged file, a call out of order, or a job missing from the history.

## Bugs in Treadle

| | Promise | What happened | Where it is shown |
|---|---|---|---|
| A | B15 | A node was killed under 100 ms after a task on it had returned refs to its children's results. Their only copies were lost for good, although the children were deterministic. | [Its file](../bugs/lineage-reaches-the-heir-late-or-never.md) |
| B | B15 | The same, 1.8 s after the return, for a child that was running again when its ref was returned. | The same |
| C | B15, B17 | An only copy was on a disk that could not be read. Its task ran again on the same node, and a later `get` raised an error that was not final. | [Its file](../bugs/rerun-goes-back-to-an-unreadable-disk.md) |
| D | B8, B30 | A driver behind a TCP forwarder lost 30% of its packets for 39 s. A put and three reads of saved objects got no error, and succeeded after 33 to 39 s. The other drivers had 6,700 answers meanwhile. | A directed case had small reads wait for over 30 s in one run of five. |
| E | D52 | One job ran three tasks on a node with two CPUs, 2 s after a long partition had healed. | [Its file](../bugs/silent-job-takes-the-cpus-that-it-gave-up.md) |

## Mistakes of the checkers

**F.** A hasty restart in seed 1728 lost objects that had two copies. The second machine was killed 0.3 s after the first,
and the other restarts took over 2 s. The check took a node to be alive if any row of `treadle status` with its address was.
In 3 of 35 directed restarts, `status` had two such rows for a moment: the dead node as alive, and its successor as catching
up. The run did not record what `status` said, so this cause is inferred. The check now needs the row of the very process
that it started, and still goes on the moment that this row is alive. After that, 35 hasty restarts lost no object that had
two copies. A program that only counts the living rows could be misled in the same way.

**G.** The audit does not know `GeneratorDivergedError`. In all three cases the digests show that the generator was
nondeterministic, and a kill or a silence of 15 s had just happened. The error is then the alternative to a mixed stream.

## The check in `make test`

Without `--basic`, its command passed all seven runs, in 88 to 101 s. One run had two cores, and one had no network or disk
faults. It keeps `--basic` even so, because the whole load met A or B three times in 79 faults that destroyed copies. Without
root, seed 1 kills four machines in turn, so the test would fail in about one run of seven. The flag can go once A and B are fixed.

## The repeat at 55dfaa78

These runs were made once, all at the same time, by someone who wrote neither the fixes nor the correction of F. The load
was between 10 and 91, and the audit measured no starvation. **They were not clean.**

| Commit | Checker | Seed | Seconds | Faults | Requests | Findings |
|---|---|---|---|---|---|---|
| 55dfaa78 | The check | 1732 to 1734 | 540 each | 84 | 603,771 | 136 violations, all H: 110 in 1732, 26 in 1733 and none in 1734. |
| 55dfaa78 | The audit | 1754 | 540 | 21 | 162,911 | D (3 requests), I once, and G once. |
| 55dfaa78 | The audit | 1755 | 540 | 19 | 157,973 | J (2 requests), and G twice. |

No run had a wrong value, a mixed stream, a damaged file or a call out of order. A, B, C, E and F did not show.

| | Promise | Known before? | What happened |
|---|---|---|---|
| H | B15, B17 | No. [Its file](../bugs/one-full-disk-makes-results-unrecoverable.md) | In 1732, 55 deterministic results with one copy were lost for good. Their tasks had been forgotten while other disks had room: 49 when two of five were full, and 6 when only one was. In 1733 a node was out of descriptors for 6 s, and logged that its disk might be full. Twelve results then gave errors that were not final during a partition, and were not computed again. |
| D | B8, B30 | Yes | A remote driver lost packets for 33 s. Three reads of saved objects got no error, and succeeded after 32 to 34 s. All were asked for before the large read that waited with them. |
| I | D75 | No | The nodes had 5 stored parts or running tasks 90 s after every ref had been dropped, and none once the jobs had ended. The record does not say which, so there is no script. Two later runs of 400 s, one with the same seed, had nothing left after 23 s. One possible cause is that a node asks about an old replica ever more seldom, so one whose deletion it has missed can stay for up to half its age. |
| J | None, though the audit names D7 and B17 | | An actor's node lost packets for 17 s. Two waits for a ref that it had just returned got an error that was not final, 0.5 s and 1 s after the fault ended, and the next succeeded. The audit's rule is for saved refs. This one had not been reported saved, and D5 allows 5 s. |
| G | None | | The digests show that all three generators were nondeterministic. Each error followed a kill, a restart or 15 s of silence. |

### The review of F

The correction is right, but **it is not quite as strict**. The new condition implies the old one, so the check goes on at
the same moment or later. It adds no wait of its own, keeps the limit of a minute, and is stricter about a successor that
never becomes alive. The documents tell operators to wait for the *new* nodes, which is what it now does.

It differs only while a dead node is listed as alive and its successor is not. The old condition could turn that listing
into a loss, by chance, and the new one cannot see it. That listing was a real defect, which 48a7798e fixed for a node's
own predecessor. Only the unit test `a_node_that_joins_never_lists_its_predecessor_as_alive` guards it now. To be as strict,
the check would also have to report a row that is alive at the restarted node's address with another pid.

After these runs, the check began to report a node that lists its own dead predecessor as alive, which matching by pid
had hidden. 450aebe9, which forgets less lineage when a disk is full, also came after them.
