# Log: the black-box checks at 836a6883

These runs were made once each, with new seeds, by a tester of the core who wrote none of the fixes. They were judged against
[the fixed list of promises](promises.md). The load was about 45 to 135 on 32 cores, and the audit measured no starvation of its own.
**They were not clean:** the check reported 99 violations and the audit 9. None was a wrong answer or a final loss of saved data. Two are
bugs (J and K), which directed cases then reproduced. Other directed cases found one final loss and one incomplete result.

| Checker | Seed | Seconds | Faults | Requests | Findings |
|---|---|---|---|---|---|
| The check, with its whole schedule | 3101 to 3103 | 540 each | 91 | 579,113 | None in 3101. J once in 3102. L 46 times and M once in 3103. |
| The same | 3104 to 3106 | 540 each | 79 | 555,705 | None in 3104. K twice in 3105, for one task. L 48 times and N once in 3106. |
| The check, with drains, full disks, pauses and lost large packets | 3107 | 480 | 18 | 143,814 | None, in 7 drains. |
| The check on two machines, with no faults of disks | 3108 | 480 | 18 | 68,046 | None. |
| The audit | 3151 and 3152 | 540 each | 39 | 314,069 | O once in 3151. P 4 times in 3152. |
| The audit, with `--overlap 0.8` | 3153 and 3154 | 540 each | 48 | 301,957 | P 4 times. |
| Random deterministic programs, mostly with `copies=1`, and faults during their reruns | 1 to 3 | 40 to 480 | 180 | 1,824 | None. |
| The same, with kills, drains and pauses while they first run | 11 and 12 | 200 each | 160 | 1,120 | None. |

The programs of the last two rows are not in this repository. They nest tasks, actors, puts, several returns, dynamic returns and
streams that are dropped, cancelled or raise, up to four deep, and allow no final error.

| | Promise | What happened |
|---|---|---|
| J | D3 | A call to an actor with restarts and retries had an error that was not final, 8.4 s after the caller's machine began to lose large packets and 4.3 s after the actor's node was killed. A caller waits only 4 s for the creator's news, even when the death was proved at once. **A bug**: a pause of the creator for 8 s beside such a kill gave the same in 3 of 3 runs. |
| K | B19 | A task with one retry failed after one start, when 16 workers of its node were killed within 5 ms. Its retry was sent to one of them, and was charged although it never began. **A bug**: it repeated in 23 of 48 tries, and in 1 of 12 with the default retries and 32 workers. |
| L | None | Two actors had each been given to a worker that was then paused for 38 s, before the constructor began. Their calls had errors that were not final from 15 s on, and each actor was later born in that very process. The promises allow this. `check/actors.py` knows of a start that a silent node holds up, but not a paused worker. |
| M | None, most likely | A result with `copies=1` and a large argument had an error that was not final, 29 s into a fault in which its holder could not read its disk. The driver's node, which was given the argument, had been killed meanwhile. The rerun began 1.7 s after the disk recovered, and gave the right bytes. **That the argument's other copy was on that disk is an inference.** If so, the error is allowed, and the check does not know of the argument. It resembles H. |
| N | None | A chain of six tasks took 41 s while its driver and one node were cut off from the rest for 38 s. That node ran the whole job and was busy throughout. Two of the tasks waited 17 and 11 s for it, partly behind younger tasks, which the check does not excuse. Nothing was lost, and a task that is slow has no limit. |
| O | None | A returned ref was still pending when its maker was killed, which is an allowed final loss. Its error was not final from 12 s after the kill, and became final after 29 s, once another node's partition had healed. The audit looks back only 20 s for the kill. |
| P | None | The audit does not know `GeneratorDivergedError`, as in E: 6 such errors, and 2 streams that they cut short. The digests of their items show that all six generators were nondeterministic. |

## Directed cases

| Promise | What happened |
|---|---|
| D38, D39 | A drain cancelled the queued children of a task that had finished, gave no warning and succeeded. A later call then committed 2 of 10 rows. |
| B15 | A result was lost for good because the repetition of a generator that was still running raised `MemoryError` once. |
| D29, D75 | A generator whose reader had ended with the stream in a global ran unchecked, and all its items were kept. Another tester had found this first. |

A result was computed again although its task had caught a cancellation, and although its own `working_dir` had been deleted.

## Later runs, at 3c7bd3dc

The same tester made these shorter runs after 50 more commits. **They were clean.** The check's rules were those of that commit.

| Checker | Seed | Seconds | Faults | Requests | Findings |
|---|---|---|---|---|---|
| The check, with part of its schedule | 3110 and 3111 | 390 each | 41 | 277,036 | None. |
| The audit, with `--overlap 0.6` | 3155 | 420 | 16 | 121,607 | None. |
| Random deterministic programs, of both kinds | 4 and 13 | 400 and 220 | 169 | 1,408 | None. |

The scripts for K and for the `MemoryError` each passed once there, and the drain failed instead of dropping the tasks. **J still showed.**
The sections below are of 836a6883.

## Rows that the last check left out

Each was checked once. "The project's test" means that the tester ran an existing test, and wrote none.

| Row | Result |
|---|---|
| B9, B21 | Held: `flood.py` with 1,000,000 waits by 20 waiters on 4 nodes. The worst p99 was at most 10 ms. It counted two give-ups, which fit the waiter that it freezes for 21 s. |
| B11, D15, B23 | Held: `overload.py refuse` was refused after 10.0 s, and `re_entrancy.py` ended. |
| B22 | Held: 50,000 tasks on 4 KiB took 0.4 s, and 200,000 waiters on a killed node were answered within 6.6 s. With 32 MiB, 3,000 tasks took 7.7 s, and 50,000 had not ended at the tester's limit of 110 s, as that rate predicts. One figure of `node_death.py` missed its own limit, with 259 ms against 250. |
| B24 | Held: the full shuffle in both forms on 6 nodes, each also through a kill and a pause. Other jobs were not measured. |
| B25 | **Only in part:** a shuffle of 500 by 500 was right on 130 nodes of one machine, also through a kill and a pause. |
| B26 | Held as far as a client sees: a borrower heard of 20,000 objects in 25 ms, and a driver resolved ready objects in 1 ms with every node paused. The owner of a hot object sent 19 messages for 50,000 tasks. |
| D18 | Held: the job went on 15.5 s after large packets began to be lost, and 16.4 s after 30% of all were, with no error. |
| D20 | Held, but in 3.6 s and not 2, at a load of 105. The task was started elsewhere after 3.9 s. |
| D36 | Held against a build of 42c8a1a7: the project's 12 tests. |
| D43 | Held, also with the driver paused, and with a node paused for 18 s. |
| D44 | Held: spilling began at 160 of 200 MiB, and reading 800 MiB twice added 63 MiB to the node. |
| D47, D50 | Held: the project's 6 tests of eavesdroppers and forged heartbeats. |
| D52 | Held: three jobs had 2.67, 2.67 and 2.64 of 8 CPUs, and none ran more than a node's 4. |
| D53 | Held: 60 starts within 2 ms beside three jobs of long tasks. |
| D62 | Held with local wheels: they came before the node's package, two nodes used one folder, and the task after a failure succeeded. |
| D64 | Held: 1,000 of 5,000 lines and a count of the rest reached the driver, and all reached the log. The rate of 50 a second was not measured. |
| D74 | Held: the project's 4 tests of queries. Its tests of these libraries under faults were not run. |
| D76 | **Only in part:** the project's 14 tests of the documents passed, and the demo was right on 4 cores. The machine was too busy to check the 2 s. |

## What had been seen with no test

| Seen | Result |
|---|---|
| Errors when packet loss follows a pause of all nodes (B) | No error in 14 such pairs, with a local and a remote driver. That does not prove the fix, since earlier pairs did not show it either. |
| A drain that did not end (A) | Not seen in any run. |
| A remote driver's reads that stalled on two machines | Not seen in seed 3108, which had one spell of lost large packets. |
| Objects left 90 s after the last ref | Not seen: the stores were empty after all four audits and all five runs of random programs. |
| Five untraced storms, and seed 7100003286 | **The README and simulator-searches.md are out of date.** journal/bugs has accounts of 5050000100, 5050000317, 5050000745 and 7100003286. It names neither 5050001057 nor 5050001947. |

## Rows that were not checked

D35, D41, D45, D46, D48, D49, D51, D56, D57, D60, D65 to D67, D69 but for `await`, and D70. B7, B20, D21, D55, D58, D59, D61, D63, D68 and
D71 to D73 were checked only as far as the check's own rules go. No run had more than one real machine, or a fault of over two minutes.

## An earlier run, at 32be98e0

Another independent tester ran the check with seeds 3001 to 3006, for 1,358,231 requests and 179 faults, with no violation. The
audit, with seeds 3051 to 3054, had 543,921 requests and 73 faults. Its 9 flags were all of kind P. Directed cases found 14 bugs,
which are in [the list of bugs](../bugs). The full record of those runs was not kept.

## Last runs, at e6c4bfe1 and 0104b3b6

Another tester, who wrote none of the fixes, made these runs once each, for 540 s, with the checkers unchanged. The two commits differ
only in the README. **The later 2888d35d, which undoes the killing of an exiting actor, is not covered by them.** There were 1,811,535
requests and 260 faults, and the audit measured no starvation. **They were not clean:** none of the 64 flags was a wrong answer or a final
loss of saved data, but 56 come from one event that breaks a promise (Q).

| Checker | Commit | Seed | Faults | Requests | Findings |
|---|---|---|---|---|---|
| The check | e6c4bfe1 | 3201 to 3203 | 89 | 621,521 | M once in 3203. |
| The audit | e6c4bfe1 | 3251 | 20 | 156,588 | None. |
| The audit, with `--overlap 0.8` | e6c4bfe1 | 3252 | 21 | 152,815 | P 4 times. |
| The check | 0104b3b6 | 3204 to 3206 | 89 | 585,260 | None. |
| The audit | 0104b3b6 | 3253 | 20 | 152,813 | Q 56 times, and P twice. |
| The audit, with `--overlap 0.8` | 0104b3b6 | 3254 | 21 | 142,538 | P once. |

| | Promise | What happened |
|---|---|---|
| Q | D19, B17 | A remote driver's link fell to 4 Mbit/s, 0.1 s after it began a `get` of 9 MB. After 15.6 s, its waits for pending tasks and calls of 19 kinds had errors that were not final, for about 2 s, and then succeeded. Another node's daemon had been paused for 12.7 s, and was not yet given up on. **A bug, seen once, which has since been [reproduced and fixed](../bugs/link-that-slowed-down-failed-every-wait.md).** The timing fits `Lag::Unexplained` in `owner/session/link.rs`, which fails pending waits once a round trip takes 15 s. **That cause, and that the pause played no part, are inferences.** It did not repeat in 32 more slowdowns, of which 19 lasted over 20 s and 6 had a paused daemon beside them. It resembles `link_with_a_queue_of_seconds_gives_errors`, but that entry names only links of under 1 Mbit/s. |
| M | None, most likely | As before, a result with `copies=1` and a large argument had an error that was not final. Its node had been killed while another could not read its spilled files. The rerun began 0.3 s after that disk recovered, and gave the right bytes. **That the argument's copies were on those two nodes is an inference.** A directed case, which found each copy on the disks, supports it: of 28 results on a killed node, only the 5 whose argument was on exactly those two nodes had errors. |
| P | None | Five generators, all nondeterministic by their digests, were running when a fault began. They account for 4 reads that raised `GeneratorDivergedError` and 3 short streams. No item that had been read as a value later failed. In two of the short streams (3253 and 3254) the audit never read the last ref, so **that it held this error is an inference.** |

At 3611ce13 the main job was right in both forms and with tables on 1, 32 and 400 nodes. It was also right in both forms on four
machines of eight nodes, of which one lost power when a node first stored 320 MiB.

## After the last change, at 3611ce13

A third tester ran the check with seeds 3207 to 3209, and the audit with 3255, for 420 s each: 619,571 requests and 80 faults. **They were
not clean.** None of the four flags was a wrong answer or a loss.

| Seed | What happened |
|---|---|
| 3207 | A drain had not ended after 60 s, because one worker had "futures that other processes still need". **A bug, which has since been [traced to a killed remote driver](../bugs/drain-waits-for-a-call-of-a-silent-job.md).** It has the message of [A](check-by-testers.md), and may have its cause. |
| 3209 | A worker on a paused node went on running, and had two errors that were not final after 15.4 s. They are allowed if it escaped the pause while it was starting, **which is an inference.** |
| 3255 | P once. That the stream's last ref held the error is an inference. |
