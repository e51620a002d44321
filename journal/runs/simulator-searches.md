# Log: the early searches of the simulator

[simulator.md](../simulator.md) describes the simulator. These searches used its first rules, which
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
final. [The last section](#what-still-fails) says which causes remain.

Storm seed 3005052394 at a92818d seems to have been the oracle's mistake. The piece that it took to be damaged passed its
verification, and that oracle counted damage by part.

## What still fails

| What you would see | Cause |
|---|---|
| A waiter, usually a driver, has neither its value nor an error after 30 s. | In the runs that were studied, a driver's own link was losing packets. Only links between nodes are judged by their progress, so a driver's link that delivers a few bytes now and then counts as healthy. Only a small read that has met some other sign of the fault has a deadline of its own. |
| An error that is not final, although the owner could have been reached. | Known causes are that a driver which has tried another node, and fared no better, stays on the lossy one for up to a minute, and that a node stays given up on for a second or two after a fault has ended. The other runs have not been studied. |
| A node gives up on a healthy peer that is partitioned from all nodes but one. | In a grid, that peer may take over 10 s to find its only bridge. |
| A restarted node stays "catching up". Seed 3011100969 showed it. | An object's only copy was on a node that was killed and never restarted, and the new node waits for that one. |
| An error that is not final, in seeds 1000020363 and 9000022545 at d600a1c. | The first seed has a paused creator whose heir is alive. The other has a partition that one node bridges, which must cause no error. They have not been studied. |

Eight seeds that failed at earlier commits are unresolved. A seed draws a different run after any change to the core, so
replay each at the commit that is named here: `cargo run --profile checked -p treadle-sim -- replay SEED`.

- Seeds 403380, 404619, 504684 and 3000503965 fail at ea10925, and seeds 2000703165 and 3000702937 fail at 2ef65e9. In each
  run the promises seem to allow the error, and the simulator's account seems to be at fault, but that is not settled.
- Seeds 3000600749 and 3000500206 give an error that is not final at ea10925. They have not been studied.

Two errors were once seen on real processes, and could not be reproduced again. One was an error that is not final, 5.6
to 10 s after packet loss had ended (`make check-promises SEED=7` at afb3d21). The other was an `OwnerDiedError` for a ref
that the driver had inherited, 25 s after its maker's machine lost power (once in 230 faults at 90d13ea).
