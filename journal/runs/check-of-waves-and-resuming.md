# Log: both checkers and the simulator after waves, resuming and placement groups

A tester who wrote none of that code checked it. The *check* and the *audit* are those of [the last log](check-of-the-shuffles.md).
The machine was shared: its 32 cores had a load of 30 to 380. No run had a wrong value, or a final loss that the promises do not allow.
One bug broke promise 3, and was fixed. [The last runs](#the-last-runs-on-ec665d37) are at the end.

## What is promised

[The fixed list](promises.md) stands, with the earlier logs' N1 to N13 and P1 to P8. The documents have added these.

| | Promise | Page | Checked here by |
|---|---|---|---|
| W1 | Repair begins after 2 s of silence, with the most endangered data. Reruns go first, and store only what was lost. | spot-machines | `wave` and the simulator, for the values and deadlines. The order and the bytes are not checked. |
| W2 | Two copies go to two zones, and the loss of a zone loses nothing. | spot-machines | `lose-zone`, and the simulator |
| W3 | A drain with a deadline leaves in time, and says what it left. `forget` counts as destruction. | cluster | `notice`, `forget` and the simulator. The check does not time the exit. |
| W4 | Patience holds back errors that are not final, and nothing else. | promises | A patient driver, and the simulator |
| W5 | A resumed run gives what one undisturbed run could have given. | resume | `resumed_shuffle`, and the simulator's random scripts |
| W6 | A task that had an effect, or whose code or inputs have changed, is not adopted. | resume | The random scripts edit arguments. Neither checker has effects or edited code. |
| W7 | An `--id` runs once, `--retries` starts a lost job again, and two lives overlap only in a pause or a partition. | sharing | `ids_run_once`, `earlier_lives_end`, `lost_jobs_start_again` |
| W8 | A group gets all its bundles or none, and groups do not deadlock. | placement-groups | `gang`, and the simulator |
| W9 | A GPU or a custom resource is never lent. | cluster | `bundles_are_exclusive`, for a custom resource in groups only |
| W10 | The scaler loses nothing when it shrinks. Profiles name causes. Ray's libraries run unchanged. | scaling, sharing, ray | Not checked |

The documents now promise less in three places that these runs can meet. A holder of a GPU or a custom resource may be killed for it. What a deadline leaves behind counts as
destroyed. And a busy cluster lists a joining node as catching up for up to ten times as long. The check still allows that only a minute.

## The rules that had been added or changed

| Rule | Verdict | What was done |
|---|---|---|
| No job of the check had patience. | A gap | A sixth driver has 45 s of it. `patience_holds` is new, and its waits are excused only while a fault allowed an error. |
| `gang`, `listed_actor` and `resumed_shuffle` dropped every error and timeout. | Too loose: a group that never formed would have passed. | `calm_work_succeeds` demands a fault. The report counts the lives that adopted something. |
| Nothing compared two gangs' times. | A gap | `bundles_are_exclusive` |
| `ids_run_once` excused any partition, and `earlier_lives_end` any pause or partition. | Too loose | The fault must hit that life's host, or cut off half of the nodes. |
| A notice of 1 s always counted as a kill. | Too loose | It does so only if the command says that it left something. |
| `cpus_are_a_limit` excuses single waits of a stream. Both checkers demand two zones. | Stricter than before | |
| The oracle lets a rerun wait for 15 s after an owner that had no node has moved. | Right, since an earlier rerun would be an early repeat. | |
| The oracle lets a lost attempt's streamed inputs be freed once another attempt has returned. | Accepted: no program holds those refs. | |
| The oracle gives every waiter of a patient job 60 s and its patience. | **Too loose:** it would miss a final error that came late. | Not changed. The check's rule is the strict one. |

The older `shared_queue` still drops its errors.

## The runs on real processes

| Commit | Checker | Seeds | Requests | Faults | Flags |
|---|---|---|---|---|---|
| ed28191b | Check, with the new rules | 48202 to 48204 | 330,527 | 41 | 136 of B, 1 of C |
| ed28191b | The same with zones | 48205 | 65,865 | 7 | 1 of A, 46 of B, 1 of C |
| ed28191b | Audit | 48301 | 104,910 | 20 | 5 of B |
| 745834c4 | Check with zones, on eight cores | 48212 | 129,481 | 16 | 1 of D |
| becc4289 | Check, on seven cores each | 48214, 48215 | 317,658 | 40 | 1 of B, 14 of E |

| | What was seen | The cause |
|---|---|---|
| A | A ready object was pending again in a patient job. | **The product.** [Fixed](../bugs/patience-made-a-ready-object-pending.md) in 481f9461, by the tester. Nobody else had read that fix when this was written. |
| B | Answers came late, some by half a minute, and four errors said that a rerun was slow. | Too little CPU. The tester had confined five clusters and the directed cases to 16 cores, and in that second the tasks' rate fell to a quarter. The one late loss was told 1.7 s after its kill, to a `wait` whose task was still queued. The others were not read one by one. The rule was left as it is. |
| C | A restarted node was not listed as alive within 60 s. | Not traced. Both were in the starved runs, and a tester of drains saw one more. The paced verification rests nine times as long as a batch took, which would multiply any starvation. |
| D | A drain had not ended after 60 s, for one worker. | Two drivers had lost power 81 s before it began, so their jobs were silent, and one had workers on that node. That fits the known issue. The check now records the pids, without which it could not be proved. |
| E | Drivers never finished, and a patient task waited too long. | **The new code of the check.** A targeted driver took the patient workloads, which ended both runs early. And the new deadline took a dead driver to be back when its machine was. Both were corrected, and nobody else has read that. |

To see whether B is new, the check of d72fe1cf ran for 150 s on three cores, with no fault but wrong clocks, against both builds at once. The build of d72fe1cf had 6 late answers
in 22,918 requests, and that of 745834c4 had 8 in 24,363. With each commit's own check, and so more load on the new one, it was none against 8. The patient driver was then given fewer threads.

On ed28191b, 195 of the 198 directed cases passed, among them the two that used to fail. The other three could not be set up in time while starved, and passed when they were run again.

## The scripts of open bugs

`make test-known-issues` ran three times. In the first, two scripts' first tasks did not start within 25 s, under `nice` at a load of over 250. The other two runs passed. No script has been cured.
Each script that must fail was then read for races, and 17 of the likeliest were run 6 to 38 times each.

- `killed_task_waits_although_another_node_has_room` **passed in 1 of 23 runs,** and in none of 16 on d72fe1cf. The cause was not found. It now declares that it shows only sometimes.
- So does `small_groups_starve_a_large_task`, which one stall of its driver would let pass. It passed in none of 9 runs.
- Four scripts relied on a sleep, and now wait for a condition or hold on: those of the generator's rerun, later sleeps, a task that barely fits, and a GPU that is given out.

## The simulator

| Commit | Seeds | Failed |
|---|---|---|
| ed28191b | 18,840 | 3048000568, 7048000684, 103048000634, 103048000800 |
| becc4289 | 1,075 random scripts that are resumed | 48001074 |
| 6b0ab5a9 | 1,700 | 103048010071 |

| Seed | Kind of failure | The cause |
|---|---|---|
| 103048000800 | **A ref to a freed object, in the product** | Packet loss hid a worker, whose task had finished and whose `put` argument it then freed. The driver ran that task again in its place. This run, unlike the first, passed on a ref to the `put`. Its readers had errors that were not final when the oracle stopped the run. It is now a known issue. |
| 48001074 | **A promise of the documents, in the product** | A life diverged, and lost its machine in the same tick, so the next life was still given its ledger. With one more tick the seed passes. It is now a known issue. |
| 7048000684 | A late answer on a slow link | The object's location took 25 s to arrive, and the read was under way at 30 s. It is now a known issue. |
| 103048000634 | An error after 30.2 s | The known issue of a `get` that also waits for a slow task. |
| 103048010071 | No progress | The known issue of a task whose group's creator is silent, here a driver that was paused for 90 s. |
| 3048000568 | Probably a gap in the oracle | A task with no retry failed 15 s after a node lost all TCP, and the oracle saw no attempt. It looks like the last log's 8047005109, and is not proved either. |

The oracle was not changed.

## The last runs, on ec665d37

The machine had a load of 30 to 160. **This was not a clean run,** and `crates/` has changed since. It had no wrong value, and no final loss that the promises do not allow.

| Checker | Seeds | Requests | Faults | Flags |
|---|---|---|---|---|
| Check, for 450 s on two clusters | 48220, 48221 | 351,799 | 46 | 3 of F, 2 of G, 1 of H, 1 of I |
| Check, with the seed and the faults that had given a tester of drains late answers | 4 | 97,618 | 12 | None |
| Audit | 48302 | 169,746 | 23 | 54 of J |

| | What was seen | The cause |
|---|---|---|
| F | Right answers came 0.3 to 0.9 s late. | A driver's machine lost large packets for 38 s. Its job stood still for 15 s, and then worked through everything on that machine's two CPUs. The rule was left as it is. |
| G | `init` raised `ClusterUnreachableError` during a partition of 6 s. | **The product.** It gives up on its one address after about 2 s, although a partition of up to 10 s should cause no error. Until `calm_work_succeeds`, such errors were dropped. It is now a known issue, and the check does not allow it, so a full run will often have this flag. |
| H | An actor was restarted with no cause. | **The check.** The actor's node had been killed. A driver got the same pid on that host four minutes later, and the check spares drivers in a node's kill. This was not corrected. |
| I | A patient driver waited 38 s for a task. | **The new rule.** The task was sitting out its actor's suspension, as patience allows. The rule now accepts that if the task's own request was allowed an error. Nobody else has read that change. |
| J | A stream gave errors that were not final while its node was paused. | The last log's E. Its digests show that the generator was nondeterministic, and it gave all its items after the pause. |

- All 198 directed cases passed, and so did `make test-known-issues`.
- Of 7,280 seeds of the simulator, 103048020457 failed. It is the known issue of a group whose creator is paused.
- Of 4,921 random scripts, 48023615 and 48024754 failed as 48001074 did. With one more tick, neither is given the ledger.

The aim was 5,000 fresh seeds of each kind. Over the three commits there were 27,820: 1,600 to 2,200 of most kinds, the new ones included, 480 storms, 80 long silences, and 2,060 with both groups and special faults.

## Afterwards, on 293bb2fe

The check ran for 100 s of kills, pauses and partitions (seeds 48230 and 48231): 79,958 requests, 8 faults and no flag. Two of 1,750 more seeds failed.
Both fail on ec665d37 too. Neither was traced to its end, and both are now known issues.

- In 12048030115 **a node's own invariant failed:** a task's third attempt waited for a commit that was not running. Two machines had been forgotten, one had notice, and that node's disk had been filled. It may be a hang.
- In 6048030089 a worker that had been cut off for 2.6 s was told that a streamed input had been freed. Another worker had read it meanwhile, so this may only be an attempt that had lost.

## Not checked

The heartbeats' p99, the storms, the soak, clusters of over eight nodes, security, the scaler, real GPUs, and any timing. No run of the check dealt its whole schedule, and zones were not run on real processes after 745834c4.
