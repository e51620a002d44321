# Log: the final check of 0.2.0

**This is about commit 7be861fa, which [was not released](../unreleased-work.md).**

A tester who wrote none of the product checked it twice: on bedf0763, and on 8d23cb92, at which it was frozen. The *check* and the *audit* are those of
[the last log](check-of-waves-and-resuming.md). **This was not a clean run.** No real process had a wrong value, or a final loss that the promises do not allow.
But answers came late, and the simulator found a final error before any fault, and a registry that did not come back.

The machine's 32 cores had a load of 25 to 130 in the first pass, and up to 305 in the second. The tester crowded three clusters, the audit, two soaks and the directed cases
onto twelve cores, where one cluster needs five. So the second pass says little about deadlines. No rule was changed.

## What is promised

[The fixed list](promises.md) stands, with the earlier logs' N, P and W rows. The documents have added these.

| | Promise | Page | Checked by |
|---|---|---|---|
| S1 | A shared name is never stale, and a write happens at most once. Without a majority, a call raises `RegistryError` within 30 s. | shared | `drills.name_race`, `check.publish_race`, the simulator |
| S2 | A lost voter is replaced, and a draining one hands over. No task depends on the registry. | shared | The drill, and the simulator's seeds with names |
| S3 | A lookup gives one whole version, and never an older one than has been published. | publishing | `shared_table`, `check.publish_race` |
| S4 | A published result outlives its job and single failures. A job keeps a version that has been replaced. | publishing | `check.publish_race`, the simulator's random scripts |
| S5 | A name goes when it is removed, or a few seconds after its `ttl`, and not before. | publishing | `check.publish_race` |
| S6 | A detached actor's name has one holder, and two instances never start calls under it. | detached | `check.name_race`, and the same rules in the check |
| S7 | What a superseded attempt's finished children have left is stopped. A result waits 15 s for room. | promises | The simulator meets both, but its oracle knows neither. |
| S8 | `recover-names` and merges, detached groups, a keeper's count of restarts, and the room of published objects | all three | Only the project's own tests. **No recorded history.** |

The check compared a lookup only with its own job's last version, so `check.publish_race` is new. Nobody else has read it, and no test shows that its rules can fail.

## Real processes

| | On bedf0763 | On 8d23cb92 |
|---|---|---|
| Check | Seeds 61102 and 61103: 266,186 requests, 28 faults, 5 of A | Seeds 61201 to 61203: 240,244 requests, 41 faults, 43 of A, 1 of B |
| Audit | Seed 61301: 108,540 requests, 1 of C | Seed 61302: 95,084 requests, 1 of C, 3 of D |
| Forty jobs race for a detached actor | 19,090 operations, 8 faults, no flag | 15,166 operations, 0 flags. The script failed to delete its folder, so the history was judged afterwards. |
| Forty jobs race for a key | 79,315 answers, linearizable | 72,247 answers, linearizable |
| Ten jobs race to publish | 18,092 operations, 8 faults, no flag | 15,777 operations, 8 faults, no flag |
| Storms | Every script passed, but for E and F | Every storm passed, but for E. Heartbeat handling had a p99 of at most 10 ms in the flood. |
| Soak | An hour, not yet judged | 23 minutes: **failed,** with H |
| Directed cases | Not run | 194 of 198 passed, and 4 of G |

| | What was seen | The cause |
|---|---|---|
| A | Answers came late, by up to 22 s in the 14 that the reports printed. | In 61103 a driver that was cut off piled up some 1,900 tasks, and younger ones overtook the two that were flagged. In 61102 three tasks of a driver on a partitioned node started only after the heal, and why is not known. The second pass's fit a lack of CPU, but were not traced. **Twelve of the 14 were the remote driver's,** which a lack of CPU does not explain. |
| B | A read had an error that was not final, in a rolling restart. | Probably a slow rerun: each restart took about 40 s. Not traced. |
| C | A shuffle of tables took 14 to 15 s, after a partition had healed. | Not traced. In the first run it often took 3 to 6 s anyway. |
| D | Two streams ended with `GeneratorDivergedError`, just after kills. | The promises allow that for a generator that is not deterministic, and the audit's rules are older. That these two were such was not confirmed. |
| E | `node_death.py` missed one of its own limits. | Both times it was 250 ms for the p99 of small gets as a holder died, at a load of 77 and 99. Every answer was right. |
| F | `node_death.py --freeze` timed out in the role `only`. | The tester's mistake. Tasks that only a silent node can run are documented to wait. |
| G | `signal_handler_deadlocks_first_frame` did not end within 25 s, and three cases on the job history could not be set up in time. | They ran at a load of up to 305, and all four passed once at a load of 60. That does not rule out a rare deadlock in the first. |
| H | Three nodes' private memory grew, from 18 to 24 MiB to 22 to 32 MiB, and some jobs had too few samples. | Not traced. |

## The simulator

The aim was 5,000 fresh seeds of each kind, and **it was missed.** A kind is named by its first seed, in millions. The passes began 61 and 62 million above that.

| Kinds | Seeds of each on bedf0763 | On 8d23cb92 |
|---|---|---|
| 0, 9500, 12000, 20000, 200000 | 1,800 | 1,000 |
| 1000, 2000, 3000, 100000 | 1,600 | 1,000 |
| 6000, 7000, 7500, 8000, 9000, resume, publish | 1,600 | 800 |
| 203000, 209500, 212000 | 900 | 500 |
| 5000 | 450 | 250 |
| 103000 | 400 | 200 |
| 205000 | 225 | 125 |
| 108000, 112000, 202000, 208000 | 200 | 100 |
| 105000 | 180 | 100 |
| 4000 | 90 | 50 |
| All | 31,445, of which 13 failed | 17,225, of which 9 failed |

| Seed | What was seen | The cause |
|---|---|---|
| 7061001048 | **A final `OwnerDied` before any fault** | A worker returned a ref to its pending task, said that it had dependents, and ended 3 ms later. The driver had borrowed the ref. Why the worker ended was not found, so it may be the product or the model. It is now a known issue. |
| 205061001214 | **The registry did not come back.** | Three kills and the leader's drain came within 0.4 s. It refused every call 77 s later, although two of its three listed voters lived. That fits a change of voters whose incoming majority died, which is not proved. It is now a known issue. |
| 212062000881 | **The same, after only one notice** | Found on 8d23cb92, too late to trace. It is now a known issue. |
| 205062000420, 209562000453 | A task ran again before it was given up on. | [Traced later.](../bugs/simulated-tasks-ran-again-too-early.md) |
| 9562000028, 9562000194, 9562000380 | `NodeDied` with no allowed cause, after a wave or the loss of a zone | The same. The first pass had none, and the oracle's rule for queued attempts was tightened in between. |
| 112061001211 | A driver kept nine records. | Two tasks' arguments stayed pinned for nodes that had been powered off and were to be forgotten. Not traced further. It is now a known issue. |
| 20062000087 | A patient job had an error that was not final, under packet loss. | Not traced. It is now a known issue. |
| 8061000243 | A task ran again after 0.3 s. | Its result found no room, with full disks and one that failed its reads. The documents say 15 s. The seed passes on 8d23cb92, which has the commit that added that wait. |
| 7061001199 | A `get` took over 30 s on a slow link. | It fits that known issue. |
| 203061001475 | A streamed input was freed while an attempt held it. | The attempt had been cut off from its owner for 15 s, and ended with an error that was not final. It is probably one that had lost, and so a gap in the oracle. |
| 209561000845 | A task with three retries failed after three exceptions. | Its first attempt was lost in a wave before the oracle saw it, and used a retry. A gap in the oracle. |
| 20061000512 and six more | A task was interrupted although its owner lived. | The oracle does not know that [a loser's grandchildren are stopped](../bugs/losers-grandchildren-ran-on.md). Each of the five traces that were read had that message just before. |

Every seed that is named fails on 8d23cb92, except 8061000243.

## Read, and not checked

Nobody else had read 2be67622, f92593a9 or 7dcd01dc. One reading of their diffs found nothing. No run was aimed at them.

Not checked: zones and waves on real processes, the check on over seven nodes or with its whole schedule of faults, security, the scaler, real GPUs, and any timing.
