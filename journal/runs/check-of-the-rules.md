# Log: both checkers and the simulator after the new rules

A tester who wrote none of the code checked the rules of version 0.2.0, and its new paths for spills and inputs. The machine was
shared: its 32 cores had a load of 100 to 260 for most of the runs. **The last run, on ac44db1b, was not clean: see F.** The *check* is `make check-promises`. The *audit* is the second
black-box checker, which is not part of this repository, and whose rules are older than these. It has five nodes and three drivers, and deals two
faults at once in 40% of its episodes.

## What is promised

[The fixed list](promises.md) still stands, but the early backups of D1 and D20 are now for idempotent tasks only. The documents have added these.

| | Promise | Page | Checked by |
|---|---|---|---|
| N1 | A task starts again only when its attempt, or every copy of its result, is dead or given up on, unless it is idempotent. | promises | `repeats_have_a_cause`, and the simulator |
| N2 | A replaced attempt is stopped once it can be reached. | promises | `superseded_attempts_stop` |
| N3 | A generator is replaced only on proof of its death, or by a retry with the same items. | promises | Both checkers, and the simulator |
| N4 | Every repeat is counted. | promises | `repeats_are_counted`, which is new, for the driver's own tasks |
| N5 | A result gets a further copy before its lineage is cut. | promises | `cut_lineage`, which is new, and the simulator |
| N6 | A retry is given the items that the lost attempt took from a `Queue`. | ray | `shared_queue`, which is new |
| N7 | A call with over 3,000 returns gives a sequence that behaves as a list of refs. | index | `wide_task`, which is new and only iterates it |
| N8 | A node's workers share one copy of a large object. | cluster | `broadcast`, which is new and checks only the bytes |
| N9 | Runs, and inputs that are held once, give the exact bytes. | sharing | `spilled_shuffle` and `bulk_inputs`, which are new and do not count memory |
| N10 | Spills leave a reserve, metadata is bounded, and a node acts before the kernel. | sharing | Directed cases only |
| N11 | A job ends with its last process, and fails if it loses files or a last call. | sharing, working | Directed cases only |
| N12 | Values keep what pickling drops, and Dask's tasks and a `Pool` see the driver's settings. | ray, dataframes | Directed cases only |
| N13 | A lost node's tasks reach one more node every 5 s. `stop` returns once it is on every disk. | cluster | Not checked |

The documents promise less than the design's list of exceptions allows in these places.

- **A generator that is out of reach gives an error that is not final.** The list names only owners and copies.
  [The reason](../bugs/pause-ended-a-generator.md) is argued. A daemon that was killed on a living machine is no proof of death, so such errors last until it is restarted.
- **`TaskInterruptedError`** ends a task with no retries, or an actor's call, whose process neither died nor was given up on. This is
  L9 of the fixed list under a new name, and `docs/promises.md` still does not have it among its exceptions.
- **A result that a degraded node cannot save for 15 s** has its task repeated, although the node answers.
- **A `Queue` drops a reader's items** beyond half the size of the stores, when neither memory nor disk is exhausted. The retry gets a typed error.
- **Sets nested over 160 deep** are not computed again, even if their members can be told apart.
- `docs/promises.md` does not say that another task's timeout excuses no loss. The check still demands that.

In one place the page promises more than the code does: a task whose result finds no room on any disk is repeated after 5 s.

## The runs on real processes

| Commit | Checker | Seeds | Requests | Faults | Flags |
|---|---|---|---|---|---|
| 72d8d331 | Check | 46201 to 46203 | 559,202 | 64 | 9 of A, 885 of B |
| 72d8d331 | Check, with the first new workloads | 46204 | 90,174 | 10 | None |
| 72d8d331 | Audit | 46301 | 132,162 | 17 | 3 of D, 1 of E |
| 72d8d331 | Audit, idempotent | 46302 | 140,878 | 18 | 22 of E |
| 72d8d331 | Audit, stores of 8 MiB | 46303 | 136,846 | 13 | None |
| 72d8d331 | Audit, D's faults five times | 46310 | 8,918 | 10 | 2 of D |
| d757a03a | The same | 46310 | 8,926 | 10 | 1 of D |
| d757a03a | Check, for B | 46202 | 155,201 | 10 | 451 of B |
| 3944f000 | Check | 46207 to 46209 | 432,660 | 60 | 3 of C |
| 3944f000 | Check, with B's workload replaced | 46202 | 161,619 | 13 | 6 of B |
| 3944f000 | Check, with C's workload replaced | 46207, 46208 | 178,218 | 25 | None |
| 3944f000 | Audit, stores of 8 MiB | 46304 | 112,677 | 17 | 1 of E |
| 3944f000 | Audit, idempotent, stores of 16 MiB | 46305 | 118,274 | 15 | 1 of E |
| **ac44db1b** | Check | 46213 to 46215 | 333,374 | 44 | **12 of F** |
| **ac44db1b** | Audit, stores of 8 MiB | 46306 | 86,028 | 14 | 1 of E |
| **ac44db1b** | Audit, idempotent | 46307 | 88,491 | 12 | 1 of E |

The check makes about half of its jobs idempotent, and its stores of 64 MiB spill throughout. The audit's other stores have 48 MiB. It reported
starvation of 0.6 s in seeds 46302 and 46303, so its timing rules prove little there.

| | What was seen | The cause |
|---|---|---|
| A | Calls to a new actor had errors that were not final, from 15 s into a freeze of workers. | Its constructor had just been given to a frozen worker. The promises allow that, but the check looks for an actor that has yet to start only on silent nodes. The rule was left as it is. |
| B | After a driver's partition of 120 s: `OutOfDiskError`, waits of 150 s, repeats, and final losses of only copies, three of them deterministic. | The check overloaded the cluster. At each error its workloads submitted new work, which left about 14,000 results and 850 actors to make, and 350 values of 12 MB that `Rereads` held. Those filled the disks, so lineage was cut as documented. d757a03a does the same. |
| C | A deterministic result had errors that were not final while two machines were isolated. | The new workload did not declare that its lineage is cut. The result came back. That its further copy was on the other isolated machine is an inference. |
| D | A driver behind a forwarder had errors that were not final after 28 s, when its node's link carried 4 Mbit/s and another node was killed. | **A needless error, which d757a03a gives too.** The reads were queued beside a transfer of 9 MB. It is now a known issue. |
| E | `GeneratorDivergedError`, a stream that ended early with it, and errors that were not final before it. | N3, which the audit does not know. In each case the run had been killed, and the items' digests show that it was nondeterministic. |
| F | In seed 46214, nine deterministic results with `copies=1` were lost for good. The disks of four machines were full for 6 s, and the fifth machine lost power 5.6 s after they had room again. | **Lost data, and now a known issue.** Their tasks had stored arguments, and their lineage must have been cut during those 6 s. The four that were traced had been made on the fifth machine. The documents allow a cut when no disk has room, but one had, and no request got `OutOfDiskError`. That a second copy's lack of room caused the cut is an inference. d757a03a listed a like loss for full disks, and was not run on these faults. |

No run had a wrong value, readers that disagreed, a ready object that became pending, an actor's calls out of order, or a crash.

Two workloads were changed after they had failed, and a second reader has since judged both by reading: the first is rightly
replaced, and the second is slightly weaker, since it excuses the loss of two machines even within the budget, and does not assert that a cut happened. `large_reads` now reads the same value again
after an error, as the documents say, where it made a new one. The disks then stayed below full, but six waits behind the backlog were still 5 to 43 s late by the
check's rule, so a seed with that partition can still fail on a busy machine. `cut_lineage` now runs in an actor, so that it cuts no other
workload's lineage, and its results are judged as having two copies.

## The simulator

The aim was 5,000 fresh seeds of each of the eleven kinds. The search often had under one core, and was stopped when the code was frozen, so
**no fresh seed ran on ac44db1b.** The seeds with an hour of silence had a tenth of each count.

| Commit | Offset in each range | Seeds | Failed |
|---|---|---|---|
| 72d8d331 | 46,001,000 and 46,010,000 | 3,775: 250 of each kind, and more of the first two | 3 |
| aa8097c1 | 46,020,000 | 2,525: 250 of each kind | None |
| 3944f000 | 46,030,000 | 12,100: 1,000 of each kind, and 2,000 of those from 3 and 8 billion | 2 |

| Seed | Kind of failure | The cause | New since d757a03a? |
|---|---|---|---|
| 7046010165 | A needless repeat | A piece of a nested task was freed just as the driver was left a task that needs it. 9fd9bebf fixed that cause. | The rule is new. |
| 5046010098 | A late error, by 2 s | A pause, a partition, lost TCP and two stalled disks overlapped. It resembles the known waits under one fault after another, but was not traced further. | Not known |
| 46001629, 5046030831 | A gap in the oracle | A task with no retries was given to a node that was then given up on. The oracle learns of an attempt only when its packet is sent, and by the traces it had not been. The likely reason is the scaled-down window. | The scaling is new. |
| 8046031647 | A gap in the oracle | A generator's rerun was interrupted once its item had come out different. That is meant, for a generator that was cut short. | No |

The oracle was not changed. Seeds 9000000334, 9000000369 and 2000000495, which had met an assertion about permits, pass at 72d8d331, and no other seed met it.

## The directed cases

These are the reproducers of earlier bugs and limits, which are kept outside this repository.

| Commit | Cases | Result |
|---|---|---|
| 72d8d331 | 164 that were fixed before | 162 passed. Two ran out of time at a load of 200, and passed when run again at about 150. |
| 72d8d331 | 34 that were open at d757a03a | 30 passed. Two ran out of time, and one of those passed when run again. Two still fail. |
| 3944f000 | The same 34 | 31 passed, one ran out of time, and the same two fail. |
| **ac44db1b** | The same 34 | 32 passed, and the same two fail. |

The two that fail are limits that nobody has worked on: a job never finishes under constant churn, and a script with no retry loop ends when two machines
are lost during slow maps. The one that ran out of its 150 s three times keeps 1.9 million small results. A copy with a longer limit took 69 s at a load of about 60,
and the case itself passed in 87 s on ac44db1b.

## Not checked

The heartbeats' p99, the storms, the soak, clusters of over seven nodes, security, fair shares, and faults that last an hour on real processes.
The check's last three runs were too short to deal its whole schedule of faults, and the 164 older cases were not run on ac44db1b.
