# Log: the searches of the simulator

[simulator.md](../simulator.md) describes the simulator. The first searches used its first rules, which
[were later made stricter](../strict-simulator.md).

| Commit | Seeds | Result |
|---|---|---|
| d7cf199 | 0 to 99,999 | All passed, with 7.9 million tasks, 15.1 million values read and 255,023 faults. The search took 403 s on 10 threads of a busy machine. |
| af2c178 | The same | **Seven failed,** although the first 10,000 had passed. |
| e7bd029 | The same | All 100,000 passed. |
| cd729a2 | The same | All 100,000 passed. |

Four of the seven showed that a driver with no node was given a ref to a generator's item that never came to exist. Two
showed that a driver which one node took for dead was ignored by that node for ever. One showed that an actor whose
creator was cancelled just after claiming its name kept its callers waiting.

A seed shows a failure only at its own commit, since any change to the messages gives it another course.

Seeds from 1,000,000,000 up are biased. Their programs pass refs from process to process, and the processes that pass
them are killed during a partition or a pause.

Some limits are reached only by large jobs: budgets, credits, the lengths of lists, and the size of the grid. We shrank
those by hand to two or three items, and ran 90,000 seeds. That found three of the bugs below, and none in the limits
themselves.

## The bugs that the searches found

### With no fault at all

- A membership list that arrived in the same turn as a tick made a task with node affinity "unschedulable".
- `kill(no_restart=False)` started the new instance while the old one was still taking calls.

### In replication

- A node that was cut off one way reported results of which it had the only copy, and the owner acknowledged them.
- A rerun that needed a freed piece marked the whole record lost, the pieces with two good copies included.
- A repair passed on a spilled copy unchecked. Two copies on one machine stayed there after another machine came back.
- A draining node had four bugs. It left with its copies when the other nodes were merely silent. It could commit a put
  after saying goodbye. Its refusals of copies were counted as "no room". And it waited for tasks that could run only on
  it, and which were therefore waiting for it.
- A task that found no room was retried on the same node until its retries ran out, and an actor's call was run again.

### In handling silence

- A driver took any frame for an answer, so it never noticed a node that it could hear and not reach.
- A driver that moved kept its old node's opinion that the new one was silent, and never placed a task again.
- An idle worker kept a stale "given up" verdict, and failed its next task's read of a healthy owner.
- A driver that had been taken for dead went from node to node for ever, with its waiters unanswered.
- A driver whose node died before sending the membership list had nowhere to go. A large put that was made while the
  driver had no node stayed pending.
- A stalled disk was waited for twice over, which took more than 30 s.

### In the lifetimes of objects and processes

- An abandoned attempt's children were cancelled although others held their results.
- Objects that had been passed to an attempt on a silent node were freed after 30 s, and that node then came back.
- A subscription made just as its owner's node died was never dropped.
- A worker whose job ended as it started was sent a task without the job's settings.

### Two more, found while tuning the driver

- A reader's wait for a rerun was not counted towards its deadline: see [read-deadlines](../read-deadlines.md).
- A dead borrower's 30 s of grace ran out while the owner's node was paused, with the next borrower's registration
  waiting in that node. So a live object was freed. The first fix still let a receiver that was itself out of touch for
  all 30 s find the object freed. [The borrow barrier](../borrow-barrier.md) replaced it.

## What the checker once accepted

Each of these began as a failing seed, and was taken for a limit of the design. Most were bugs, and
[the checker has since been rewritten](../strict-simulator.md) without them.

- A rerun, and a small value read after its owner died, may hold refs that have been freed. They give a lost error.
- A driver whose TCP link is reset, and who is then unheard for 10 s, is taken for dead. It is told so.
- A drain ends the actors and owning workers that are still there after 30 s.
- A stalled disk behind a full store counts as a full disk.
- Each fault starts a waiter's 30 s again.
- Corruption is found only when a copy is read, so corruption and any later failure count as two failures at once.
- A call that is retried on the same instance has had its turn, and may run after later ones. A constructor that was
  abandoned may still run; its instance never takes a call.

## Searches with the strict oracle and with storms

A search of "every range" takes 1,500 seeds from the offset, 1,000 from 3,000,000,000 above it, 500 with uneven machines,
400 each with dying borrowers, relays, slow machines and a bridged partition, and 300 with environments.

| Code | Ordinary seeds | Failed | Storms | Failed |
|---|---|---|---|---|
| bc1098d | 4,900 in every range, at offset 10,000,000 | 5 | 600 from 5010000000 | 3 |
| e62df1a, with the first four fixes of 246c6ef | 4,900 at offset 11,100,000 | 6 | 4,000 from 5011000000, and 600 from 5011100000 | 14 |
| 4f01503, with all the fixes of 246c6ef | 4,900 at offset 12,100,000 | 0 | 4,000 from 5012000000, and 600 from 5012100000 | 13 |
| 246c6ef, with the fixes for stalled disks and damaged pushes | 1,500 from 9013000000 | 2 | 1,500 from 5013000000 | 1 |
| 656e438, with every fix | None | | 2,000 from 5014000000 | 4 |

Eight of the ordinary failures were drains that never ended, where the simulated operator now stops. No run gave a wrong
answer or a panic. One storm failed a put for good, and that is fixed. The rest were late answers, and errors that are not
final. [The latest searches](#the-latest-searches) say which causes remain.

Storm seed 3005052394 at a92818d seems to have been the oracle's mistake. The piece that it took to be damaged passed its
verification, and that oracle counted damage by part.

## Later searches

These took seeds from 20,000,000 above the start of each range, and no seed twice. Each round had 800 storms, 400 or 500
plain seeds, 400 with operational faults, and 100 or 150 from each other range but that of the hour-long silences.

| Code | Ordinary seeds | Failed | Storms | Failed |
|---|---|---|---|---|
| d5756aa3 | 18,100 | 6 | 9,600 | 29 |
| Four builds on the way to 460a0ba2 | 24,800 | 8 | 14,000 | 34 |
| 460a0ba2, and a build on the way to 1fd35328 | 15,600 | 6 | 8,800 | 21 |
| 1fd35328 | 8,300 | 3 | 4,400 | 9 |
| Two builds beside 86af114c | 8,350 | 3 | 4,800 | 5 |
| 372a8e01 | 5,250 | 0 | 3,200 | 4 |
| 33baaa4d, and the build after it | 6,050 | 0 | 3,600 | 6 |

No run gave a wrong answer or a panic. The middle rows include final losses in the reruns of inherited tasks, which were
new then. Each cause that was fixed has its own account in [bugs](../bugs).

### What changed in the oracle

It excuses less:

- The end of an actor's worker excuses a loss only if a program killed that actor.
- A forced cancel excuses only what that task made, or the next had not saved. It used to excuse any worker.
- A task with a timeout, or one that is tied to a node that is still there, must be computed again.

It was wrong against [the promises](../../docs/promises.md) in these cases, and now accepts them:

- A recorded exception is a saved result, even if no program has seen it yet.
- A replica that was damaged during its commit had no second copy, if no second node could be reached when the commit ended.
- No node can run a task while its job's results cannot have two replicas without a stalled disk. That counted nodes, and now counts
  machines too.
- The simulated operator stops at a drain that waits for an actor whose handle is inside a value. The operator also starts
  a node for a driver that was cut off before it could hear of any that is left.

It also looks at the stores when damage is first read, and while anyone waits, since it had missed why a replica had gone.

The rules for a stalled disk and a forced cancel were narrowed after these searches. The rule for full disks still
applies to a whole run, which is wider than the promises allow.

Two excuses go beyond the letter of the promises, because no design could do better. A repair is not due while no other
node has room, or the only replica cannot be read. And a generator whose second run differs from its first fails.

### The oldest unresolved seeds

Each was replayed at its commit. The tests are staged ones.

| Seed and commit | Cause | Test |
|---|---|---|
| 403380 at ea10925 | A loss was called final while a replica was on its way to a paused node. | `a_loss_is_not_called_final_while_a_replica_is_still_on_its_way` |
| 404619 at ea10925 | A driver had no node for 10 s, and its read then met a stalled disk. The 10 s were not counted. | `the_time_that_a_driver_has_no_node_counts_towards_a_read_that_then_meets_a_stalled_disk` |
| 504684 at ea10925 | The oracle was wrong. A task was tied to a node that had died behind a partition. | `a_task_that_is_tied_to_a_node_that_died_behind_a_partition_waits_for_the_proof_and_then_fails` |
| 3000503965 and 3000600749 at ea10925 | A driver stayed at a lossy node, which had a replica that the driver had not listed. | `a_driver_that_stays_at_an_isolated_node_finds_an_unlisted_replica_there` |
| 3000500206 at ea10925 | A driver never left a node that dropped large packets. | `a_driver_leaves_a_node_whose_heartbeats_pass_while_its_transfers_stall` |
| 2000703165 at 2ef65e9 | The oracle was wrong. The reader's own node was paused for 16 s while the creator's node was drained. | `a_worker_whose_node_was_paused_reads_what_a_worker_that_was_drained_meanwhile_had_returned` |
| 3000702937 at 2ef65e9 | The oracle was wrong. A constructor had been given to a frozen worker. | `an_actor_whose_constructor_was_given_to_a_frozen_worker_takes_calls_when_the_worker_thaws` |

These tests pass with no new fix. They were not run at those commits.

## From a090b6d7 to 2f53c228

Each round of the later rows had 600 storms, 200 plain seeds, 200 with operational faults, and 50 or 100 from each other range but
that of the hour-long silences. No run gave a wrong answer or a panic.

| Code | Offset | Ordinary seeds | Failed | Storms | Failed |
|---|---|---|---|---|---|
| a090b6d7 | 30,000,000 | None | | 9,250 | 9 |
| b3736675, with the two fixes of 05d29153 to the core | 31,000,000 | 4,700 | 0 | 4,200 | 8 |
| 69d3cf4a | 32,000,000 | 1,500 | 0 | 1,200 | 0 |
| fce0fede | 33,000,000 | 750 | 0 | 1,200 | 0 |
| 2f53c228 | 34,000,000 | 5,850 | 0 | 4,800 | 8 |

So the fixes did not measurably lower the rate, and the aim of no failure in 20,000 storms has not been met. These are all 25
failures, by the last seven digits of their seeds, which all begin with 503.

| Seeds | What happened | State |
|---|---|---|
| 0002622 | [A get met one fault after another.](../bugs/get-meets-one-fault-after-another.md) | Fixed |
| 0003849, 0007673 | [A driver failed a read just after it had left a lossy node.](../bugs/driver-fails-a-read-just-after-leaving-a-lossy-node.md) | Fixed |
| 0000402, 0003390, 0003861, 1000537, 4003188 | [An owner's news was held up under packet loss.](../bugs/news-of-a-result-is-held-up-under-packet-loss.md) In the last it was a driver's answer about an actor's name, while that driver moved twelve times. | Open, staged |
| 1001458, 1003176, 1003311, 1005161, 4004350 | [A get that also waited for a task found a loss late.](../bugs/get-finds-a-loss-late-beside-a-slow-task.md) | Open, staged |
| 0003594 | [A node tried its peers one by one for a second replica.](../bugs/node-tries-its-peers-one-by-one-for-a-second-replica.md) | Fixed for up to 24 peers, and staged for more |
| 4002356, 4003237, 4003248, 4007370 | An error that was not final came 1 to 8 s after a driver's move, with a silence dated from before that move. In all but 4002356 the new node was losing packets, and the oracle expects a driver to leave such a node at once. That one came 1 s after the end of a long pause, which the promises allow. | Open, and [4003248 is staged](../bugs/two-faults-around-a-drivers-move-count-as-one.md) |
| 4002229 | [A rerun was given the handle of an actor that had ended.](../bugs/result-that-needs-an-ended-actor-is-not-recomputed.md) | Allowed by the promises, unless the actor has restarts |
| 0009073 | A rerun was given a ref that had been freed. Weak refs may have fixed that. A staged sequence with a pending ref passed even at a090b6d7, so it proves nothing. | Most likely [this bug](../bugs/driver-reruns-a-task-that-its-dead-creator-has-dropped.md), which is fixed |
| 0000481, 1005223 | The oracle took an interrupted task to be waiting for a child of its ended run. In truth no node could run it. | Oracle corrected |
| 1001220, 4007361 | A task was blocked in a `get` on a node that its owner could not reach, and no other node could run it. The oracle demands an error, although the promises set no limit on such a wait. | Oracle unchanged |
| 1000556 | A driver kept what it had sent to a vanished node for over an hour. Most of the nodes that it knew of were silent, so it rightly took itself to be the one that was cut off. No promise says when such objects are freed. | Oracle unchanged |

In 0009073 the driver ran an exited worker's task again, although that worker had freed an object that the task's argument named.
The worker exited as soon as the driver had acknowledged its handover, although the driver's request to borrow that object came in the same packet.
In 4002229 the actor's last handle had been in a freed result, which a later rerun needed.

The oracle's correction is this. Once an interrupted run has ended, its task waits for the object that the error named, and no
longer for the run's own child that had passed the error on.

## At c057e288

None of 2,500 ordinary seeds from 7200000000 failed. Five of 2,000 storms from 5050000000 did, and so had one of 5,500 ordinary seeds at f2983fe8.
All six have been traced.

| Seed | What happened | State |
|---|---|---|
| 5050000100 | [A rerun that nobody wanted was given a freed ref.](../bugs/driver-reruns-a-task-that-its-silent-creator-has-dropped.md) | Fixed |
| 5050000745 | [A driver took its own node for silent.](../bugs/driver-takes-its-own-node-for-silent.md) | Fixed |
| 5050000317 | [A driver stayed at an isolated node.](../bugs/driver-stays-at-an-isolated-node.md) | Fixed |
| 5050001057 | [A driver stayed at a node that lost packets.](../bugs/driver-stays-at-a-node-that-loses-packets.md) | Fixed |
| 5050001947 | An actor's node died. Just as the actor was given up on, 15 s later, a partition began, and the driver's call had no answer 30 s after the first fault. | [Open, staged](../bugs/waiter-meets-one-fault-after-another.md) |
| 7100003286 | [An actor that was slow to start was called silent.](../bugs/slow-constructor-prolongs-an-actors-silence.md) | Fixed |

## The latest searches

No run gave a wrong answer or a panic, lost data that the promises protect, or freed an object that anybody wanted. The ordinary seeds of the
first three rows are all of the range with slow machines. Those of the last two are from every range, at the offset that is given.

| Code | Ordinary seeds | Failed | Storms | Failed |
|---|---|---|---|---|
| 836a6883 | 2,500 from 7400000000 | 1 | 5,000 from 5070000000 | 4 |
| 172f098c | 3,500 from 7401000000 | 0 | 7,000 from 5071000000 | 6 |
| 946850f8, before it was rebased | 2,500 from 7402000000 | 0 | 5,000 from 5072000000 | 5 |
| 82fe0e6a | 13,648 at 74,000,000 | 3 | 4,800 from 5074000000 | 6 |
| e6c4bfe1 | 7,424 at 75,000,000 | 1 | 2,400 from 5075000000 | 3 |

| Seeds | What happened | State |
|---|---|---|
| 5071001622 | [A result was not computed again, because only its silent creator was told that its last copy was damaged.](../bugs/damage-is-reported-only-to-a-silent-creator.md) | Fixed |
| 5070000327 | [A dead worker's task that nobody wanted was run again, with a freed ref.](../bugs/driver-reruns-a-task-that-its-dead-creator-has-dropped.md) | Fixed |
| 5070002865 | [Answers to old probes restarted a silence.](../bugs/answers-to-old-probes-restart-a-silence.md) | Fixed |
| 5070000998 | [A driver stayed at a node that lost packets.](../bugs/driver-stays-at-a-node-that-loses-packets.md) | Fixed |
| 5071001129 | After a partition a driver attached to a node that was losing packets, and a worker had an error that is not final 5.05 s later. | Like 5070000998, but not shown to be fixed |
| 5070003858, 5071003069, 5072000684, 5072003420, 5074004688, 5074004718 | [A get that also waited for a task found late that an owner was out of reach.](../bugs/get-finds-a-loss-late-beside-a-slow-task.md) | Open, staged |
| 5071005611 | [A result waited for its second copy through one fault after another.](../bugs/commit-meets-one-fault-after-another.md) | Open, staged |
| 3074002338 | [A drain waited for a task whose input's owner had vanished.](../bugs/drain-waits-for-a-task-whose-input-has-vanished.md) | Open, staged |
| 5072003491, 5075001238 | [A `wait` met one fault after another.](../bugs/waiter-meets-one-fault-after-another.md) | Open, staged |
| 5074003973 | [A driver's answer about an actor's name was held up under packet loss](../bugs/news-of-a-result-is-held-up-under-packet-loss.md), while that driver moved nine times. | Open, staged |
| 5072004171, 5074000013, 5074002585, 5075000018 | [An error that is not final came while a driver moved among nodes of which several had faults.](../bugs/driver-moves-among-lossy-nodes.md) | Open, seeds pinned |
| 3074001914, 6074000743 | [A result waited for a peer's stalled disk, although its own node had room again.](../bugs/result-waits-for-a-peers-stalled-disk.md) Nothing was lost. | Open, staged |
| 5074001933 | The node with the only copy of a `copies=1` result was killed while the news of it was on its way. The promises allow the loss, but the oracle had never seen the result saved. | Oracle unchanged |
| 5075001736 | Two of three nodes left while the third was cut off. Its driver took itself to be the one that was cut off, and kept what it had sent them, as in 5031000556. | [Open, seed pinned](../bugs/node-never-hears-that-its-peers-left.md) |
| 7475000014 | An actor's last handle was dropped during its constructor. At the instant at which it was halted, the constructor saw its child cancelled. | Oracle unchanged |
| 5071002392, 5072002282 | Every node had a fault. [A driver that lost its node did not try the one that had been given up on](../bugs/driver-does-not-try-a-node-that-was-given-up-on.md), and had an error that is not final. | Open, staged |
| 5071000098 | An attempt on a lossy node met an error that is not final, and the task's waiters were given it while a later attempt's result was being stored. The promises allow that, but the oracle looks only at the latest attempt. | Oracle unchanged |
| 7400000318 | [A rerun was given the handle of an actor that had ended.](../bugs/result-that-needs-an-ended-actor-is-not-recomputed.md) Its result was discarded, and the first one was not lost. | Open, with a script |

## A review of the seeds that had been taken to be allowed

A developer who had written neither the oracle nor those verdicts replayed seven seeds, and judged them by [the promises](../../docs/promises.md).
Four of the verdicts did not hold. The oracle was not changed.

| Seed | Verdict | Why |
|---|---|---|
| 3074001914, 6074000743 | **A bug** | Two healthy nodes could have stored the value for over 30 s, so the stalled disk of a third excuses nothing. The oracle was right. |
| 5075001736 | **A bug** | Objects must be freed once their refs are dropped, and no exception covers a driver that never heard that two nodes had left. Nothing is lost. Seed 5031000556 is the same. |
| 7400000318 | **A bug** | No exception lets a rerun find an actor dead whose handle it was given. It is [the known issue](../bugs/result-that-needs-an-ended-actor-is-not-recomputed.md), which cost nothing in this run. |
| 5074001933 | Allowed | The task had `copies=1` and `max_retries=0`, and its node was killed 1 ms after it had stored the result. |
| 5071000098 | Allowed | A task that may be retried met an error that is not final on a node that had lost packets for 18 s. Its waiters may be given that error. |
| 7475000014 | No promise is broken | Nobody had the actor's handle. Only the constructor saw the cancellation, in the turn in which its worker was halted and exited. |

## The last searches, up to 0aa0c17e

The ordinary seeds are from every range. The core is the same in the last two rows. No run gave a wrong answer or a panic, lost data that the
promises protect, or freed an object that anybody wanted.

| Code | Offset | Ordinary seeds | Failed | Storms | Failed |
|---|---|---|---|---|---|
| 4f8b5c53 | 76,000,000 | 2,415 | 0 | 2,400 | 0 |
| 4f8b5c53, while timing how soon objects are freed | 77,000,000 | 900 | 1 | 500 | 0 |
| 2e83a660 | 76,100,000 | 3,645 | 1 | 3,600 | 3 |
| c4111215 | 76,200,000 | 3,645 | 0 | 3,600 | 3 |
| 0aa0c17e | 76,300,000 | 2,235 | 0 | 2,400 | 3 |

Each of these seeds fails in the same way at e6c4bfe1, so no later fix caused any of them. A pinned seed had a
test of its own, which was expected to fail. Every change to the core broke those tests, so the open ones are now staged in
`crates/treadle-sim/tests/staged_faults/stranded.rs`. The four that break no promise (5074001933, 7475000014, 5076103091 and 5076301469) are gaps
in the oracle and not in the product, so they have no test now.

| Seeds | What happened | State |
|---|---|---|
| 5076301335 | [A result waited for a peer's stalled disk.](../bugs/result-waits-for-a-peers-stalled-disk.md) | Open, staged |
| 5076303583 | [An owner's news of a loss was held up on a driver's lossy link.](../bugs/news-of-a-result-is-held-up-under-packet-loss.md) | Open, staged |
| 3076101005 | [A get that also waited for a task found late that an owner was out of reach.](../bugs/get-finds-a-loss-late-beside-a-slow-task.md) This run had only one fault. | Open, staged |
| 5076204095 | [An actor was restarted, and its caller was cut off just then.](../bugs/waiter-meets-one-fault-after-another.md) | Open, staged |
| 5076102299, 5076205183 | [An error that is not final came while a driver moved among lossy nodes.](../bugs/driver-moves-among-lossy-nodes.md) | Open, seeds pinned |
| 5076100167, 5076204470 | The only living node that a driver knew was losing large packets, so the driver never heard of the nodes that joined. [A paused driver has the same trouble.](../bugs/paused-driver-cannot-find-restarted-nodes.md) | Open, seeds pinned |
| 3077000394 | [A restarted node waited for nodes that had left.](../bugs/node-never-hears-that-its-peers-left.md) | Open, seed pinned |
| 5076103091 | A driver's node was paused, and the only other node had not yet joined. The error was not final. | Allowed, seed pinned |
| 5076301469 | The copy on the driver's own node was damaged, 0.3 s after that node's partition had ended. The error was not final, and came within the 5 s that the promises allow. | Allowed, seed pinned |

## What the searches before those left open

| What you would see | Cause |
|---|---|
| An error that is not final, within a few seconds of a driver's move. Storms 5020054047 and 5020111265 showed it. | One fault had kept an object out of reach for nearly 20 s, and a second hit the driver's node. The oracle allows no time for the move, and the driver needs 2 to 6 s. |
| A worker has no answer from its driver after 30 s, as in storms 5020062239 and 5020106289. | The driver's link loses packets. Its echoes still pass, or it dials again every few seconds, and so it counts as healthy while the answer waits. The dialling [is now fixed](../bugs/driver-that-keeps-moving-is-never-given-up-on.md). |
| A remote driver on a lossy link has no answer after 30 s, as in storm 5020122023 at 372a8e01. | That run, and about ten other failures of the latest searches, have not been explained. |
| A borrower is told of a loss after more than 30 s. | [The owner died](../bugs/owner-dies-before-telling-its-borrowers.md) while its task waited for a silent input. That is now fixed. |
| An error that is not final, 7 s after a fault has ended, in storm 5020095295. | A fetch stayed with a failing holder although another had recovered meanwhile. |
| A task fails with `NoRoom` although a third node has room, in seed 3020078174. | That node had been back for only 0.2 s. The task's four attempts took 70 ms. |
| A restarted node stays "catching up", as in seed 8020024031. | It waits for a vanished driver, or for an only copy on a vanished node. |
| The oracle finds no excuse for a loss that is allowed, in storm 5020033012. | It takes a caller to be an heir, although the caller had dropped the ref before the object was saved. |

Two errors were once seen on real processes, and could not be reproduced again. One was an error that is not final, 5.6
to 10 s after packet loss had ended (`make check-promises SEED=7` at afb3d21). The other was an `OwnerDiedError` for a ref
that the driver had inherited, 25 s after its maker's machine lost power (once in 230 faults at 90d13ea). That one matches
[a bug that is now fixed](../bugs/inherited-ref-fails-before-the-driver-is-asked.md).
