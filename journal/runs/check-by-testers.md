# Log: the black-box checks at a090b6d7

These runs were made once each, with new seeds, by a tester of the core who wrote none of the fixes. They were judged against
[the fixed list of promises](promises.md). The load reached 190 on 32 cores, and the audit measured no starvation of its own.
**They were not clean.** None had a wrong value, a damaged file or a call out of order, but two had final losses that the
promises do not allow (C and D). Directed cases found more, with one wrong answer.

| Checker | Seed | Seconds | Faults | Requests | Findings |
|---|---|---|---|---|---|
| The check, with its whole schedule | 1901 to 1903 | 540 each | 73 | 582,766 | A once in 1901. B 7 times in 1902. None in 1903. |
| The check, on two machines | 1904 | 480 | 17 | 61,432 | 449 violations, all from one dead disk: C. |
| The check, with drains among chosen faults, in search of A | 1907 and 1908 | 420 each | 34 | 248,065 | None, in 15 drains. |
| The same, with other faults | 1909 and 1910 | 380 each | 42 | 242,625 | D 4 times in 1909. None in 1910. 7 drains. |
| The audit | 1951 and 1952 | 540 each | 37 | 322,075 | E 6 times. |
| The audit, with `--overlap 0.8` | 1953 | 540 | 22 | 144,321 | F 28 times. |
| The tester's own load, with faults of under 8 s, which allow no error | 1, 2 and 4 | 70 to 360 | 78 | 109,290 | G twice. |
| The same, with faults of 18 to 24 s | 3 | 360 | 18 | 45,910 | None. |
| Random nested programs, with kills, drains and pauses | 1 to 4 | 200 to 400 | 424 | 6,198 | None. |
| Drains under load and beside a driver that moves, in search of A | | 130 to 150 | About 80 machines drained | | None. |

The programs of the last four rows are not in this repository. The tester's own load checks the order of calls on plain, async
and grouped actors with cancellations and failing inputs, a finite `max_restarts`, streams that raise or are cancelled, timeouts,
names, refs and handles that are passed on, `max_retries=0`, `wait`, and recursive cancellation (D3, D13, D22 to D31, D75, B6).

| | Promise | What happened | Since then |
|---|---|---|---|
| A | D38, D39 | A drain of a machine of three nodes, with a timeout of 5 s, had not ended after 60 s: three workers on two nodes had "futures that other processes still need". Every living driver was making progress, and every recorded task of those nodes' workers had finished. The remote driver had been paused for 20 s until 7 s before, and moved off that machine at the drain's timeout. Every disk had been full until 37 s before. The third node left with two results unacknowledged. | **Not explained**, and not reproduced. [A worker's rerun](../bugs/drain-waited-for-a-workers-rerun.md) could hold a drain up in this way, which is fixed, but the history shows no such rerun. |
| B | B17 | A driver had non-final errors 1.7 s after 6 s of lost large packets, which began 3.7 s after all nodes had been paused for 9.9 s. They came 21 s after the first fault began, so most likely the 20 s deadline ran on through both. Two spells of packet loss 3 s apart gave the like, once. The same two faults as in the check did not. | **Not explained.** Eleven more directed pairs of faults gave no error. The time fits `owner/session/blackouts.rs`, which dates a silence from before a pause if the node says that it began within 1 s of that pause's end. Why the node would have said so is not known. |
| C | B15, B20 | One of two machines had a dead disk for 48 s. Three deterministic results were lost for good, since the lineage was given up to make room on that disk. 437 violations are `OutOfDiskError` for objects that needed a copy on that machine, and 7 are non-final errors for results on it. The 2 of `ready_means_saved` are a task that had failed with that error, which is a saved result. The check's clause for exhaustion does not count a dead disk as full. | [The loss is fixed](../bugs/dead-disk-cost-the-lineage-of-its-results.md). |
| D | B13, B19 | A node that was out of descriptors closed a worker's link, which ended that worker, and two saved objects were lost for good. | [Fixed](../bugs/node-out-of-descriptors-ended-its-workers.md). |
| E | None | The audit does not know `GeneratorDivergedError`: 4 such errors, each over 15 s into a fault or after a kill, and 2 streams of 7 items where 8 were due. One of those ended in that error. The other's last ref came 16 s after the one before and was never read, so that it was the same error is an inference. | |
| F | D5, B17 | The forwarded driver had errors for 6.6 s after its node's partition had healed. | [Fixed](../bugs/a-driver-behind-a-tunnel-recovered-late.md). |
| G | D3, D31 | A task of 0.3 s got `TaskTimeoutError` at 3 s while its worker was paused. | [Fixed](../bugs/paused-worker-timed-out.md). |

## Directed cases

| Promise | What happened | Since then |
|---|---|---|
| D3, D22 | After a short pause, a losing attempt cancelled calls that actors had accepted, which is a wrong answer. | [Fixed](../bugs/losing-attempt-cancelled-its-calls.md). |
| D3, D26 | A short pause ended a named actor that a task had made. | [Fixed](../bugs/short-pause-ended-a-named-actor.md). |
| B15, D28 | A cancelled generator's items were not computed again, and those of one that had raised only once. | [Fixed](../bugs/items-of-a-stopped-generator-were-lost.md). |
| B15 | A task that had been given a pending ref was not run again. | [Fixed](../bugs/pending-ref-was-not-kept-for-a-rerun.md). |
| B15 | A rerun that found no room was a final loss. | [Fixed](../bugs/rerun-without-room-was-a-final-loss.md). |
| B15 | A generator held the only GPU, which its own rerun needed. | [Open](../bugs/generator-holds-what-its-rerun-needs.md). |
| B16, D9 | A pause elsewhere ended an actor that reads in its constructor. | [Open](../bugs/pause-fails-an-actor-that-reads.md). |

B7, D11, D12 for tasks with retries, D30 for lost inputs, and `why` on a held-up task held in one directed run.

## Leads

The tester had seen these only once, or found them by reading. Each was later reproduced, and has been fixed.

- [A rerun that lacked memory, a worker or its packages](../bugs/hindered-rerun-lost-its-result.md) lost its result.
- [A result with a remote function inside](../bugs/result-with-a-remote-function-was-not-recomputed.md) was not computed again.
- [A parked attempt](../bugs/ended-attempt-dropped-its-last-tasks.md) dropped what it submitted in a `finally` clause.
- [A long chain of nested refs](../bugs/chain-of-nested-refs-stalled-its-owner.md) took quadratic time.
- In seed 1901, [two drivers that exited cleanly](../bugs/old-node-logged-a-moved-job-as-lost.md) were logged as lost.

## Later runs

Another tester ran the check on two machines at d4beeb46, with seed 2001, for 480 s and 21 faults. It reported **595 violations**.
None was a wrong answer or a lasting loss of saved data. The check's rules were not changed for them.

| Count | What happened |
|---|---|
| 543 | `OutOfDiskError` because one of the two machines had a dead disk for 48 s, so that nothing could get a second copy there. 42 came later, from reading those results or their dependents. The promises allow this error for an exhausted disk, and do not mention a dead one. |
| 2 | A task that had failed with that error was ready, which `ready_means_saved` refuses. |
| 30 | Requests waited through a disk stall of 38 s on the other machine, and then succeeded, up to 6.2 s after their 30 s. |
| 20 | Errors that were not final, for results with one copy on the dead disk. In the one case that was traced, the rerun began only after 20 s. |

A developer ran that seed again at aedc0c2e for 270 s, with only the faults of disks: a stall of 38 s, two dead disks and three spells of
failing reads. After [the fix for late reruns](../bugs/rerun-behind-a-bad-disk-began-too-late.md) there was no `ObjectLostError` that the check
does not allow. **The check still reported 567 violations**, and its rules have not been changed. All of them follow from two rules that are meant:

- A value is saved only when both machines have it. A machine whose store is full and whose disk takes no write has no room, and exhausted
  room gives a typed error. Waiting could last for ever, and one copy would break the promise of two. That accounts for 521 errors, for 2
  failed tasks that were ready, for 2 waits for chains whose tasks were being retried, and for one task, reported twice, which had no retry left when a
  node was killed, presumably because it had spent them on such errors.
- A stalled disk means a wait. The 40 other late requests were for objects that had yet to be saved. A task that is slow has lost nothing,
  and the 30 s are promised only for a loss.

## The last check, at 42c8a1a7

A tester who wrote none of the fixes made these runs at the same time, once each, with new seeds. They were judged against
[the fixed list of promises](promises.md). The load was 30 to 107 on 32 cores, and the audit measured no starvation of its own.
**They were not clean:** there were two violations. Neither was a wrong answer or a final loss of saved data.

| Checker | Seed | Seconds | Faults | Requests | Findings |
|---|---|---|---|---|---|
| The check, with its whole schedule | 2101 to 2103 | 480 each | 79 | 559,973 | None in 2101 and 2102. H once in 2103. |
| The audit | 2151 | 480 | 21 | 131,354 | None. |
| The audit | 2152 | 480 | 19 | 136,991 | I once. |

| | Promise | What happened |
|---|---|---|
| H | B15 | A driver's `get` had an error that was not final, after 5.2 s, for a deterministic result with `copies=1` that a worker had returned. Two kills had each cost its only copy, and the second rerun ran on a machine that had been unable to read its spilled files for 4.6 s. The error came 19.8 s after that disk fault began, within 2 ms of the start of a third rerun. The next read, 6 s later, had the right bytes. Most likely the 20 s deadline ran from the disk fault, although the copy was only 15 s old, and the rerun did not begin before it. **That is an inference**, and the case was not repeated. It resembles the 20 errors of seed 2001, and has been added to the known issues. |
| I | None | The audit does not know `GeneratorDivergedError`, as in E. It came 0.9 s after a node's workers were killed. Half of the audit's generators are nondeterministic, and the documents allow this error for those. That this was one of them is an inference. |

Three runs of 480 s are shorter than the schedule, which takes about 29 minutes, so some of its faults were not dealt.

Three product changes followed that check: 73606ccc, 587d0349 and c057e288.

At c057e288 the main job was right in both forms and with tables on 1, 32 and 400 nodes. It was also right in both forms on four
machines of eight nodes, of which one lost power near the peak, when a node first stored 320 MiB. Those two runs took 10.5 and
11.7 s. Three of four earlier runs of that kind had probably missed the peak, and all four were right too.

## Rows that were not checked at a090b6d7

B9, B21, B22, B24 to B26, D18, D20, D35, D36, D41, D43 to D57, D60, D62, D64, `timeline` in D65, D66, D67, D69, D70, D74
and D76. D21, D58, D59, D61, D63, D68 and D71 to D73 were checked only as far as the check's own rules go. No run had over
seven nodes or a fault of over two minutes. The machine was too busy for the rows about speed, and security, sharing, code and
libraries were not this tester's part.
