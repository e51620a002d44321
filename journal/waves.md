# Repair begins at suspicion, and a rerun stores only what was lost

## The problem

Spot machines go in waves, or one after another. With one of six machines replaced every 10 s, three shuffles that take 40 s had not
ended after 240 s. Repair waited for 15 s of silence, so any two losses overlapped and destroyed stripes. Their reruns needed a piece from every
task of a stage that had been freed, and that stage met the same fate.

### What a wave must cost

A stripe is on the machine that made it and on the one that will read it. If a tenth of the machines go:

| Stripes | Part of the data | The least that it takes |
|---|---|---|
| Lost both replicas | 1% | A tenth of the maps run again, since nearly every map of a lost machine has such a stripe. They need store only 1%. |
| Lost the reader's replica | 9% | One more transfer, to whoever reads it now. |
| Lost one replica | 18% | Nothing if they are read before the next loss, and one copy each otherwise. |

Nobody can know that a task is deterministic before it has run twice, so all 18% are still copied. That is the slack, and the
largest cost in bytes that remains. The largest cost in time is waiting: 15 s before a task that is not idempotent may run again.

## The choice

| Rule | Where | Why |
|---|---|---|
| Copying begins at suspicion, under an allowance | `node/replicator/early_repairs.rs` | It cures churn. |
| Last copies go first, and among them what cannot be recomputed | `repair_planner.rs` | A put must not queue behind a terabyte of shuffle. Drains use the same order. |
| A rerun with the same digest is a source for a repair | `restorer.rs` | It stores 1% and not 10%, and the copies that were made meanwhile are not thrown away. |
| Reruns go first, at the owner and on the node | `placement/class.rs`, `executor/tasks.rs` | Their readers are waiting. |
| Readers of intact stripes do not wait | `Recovery::only_pieces_sought` | One missing stripe used to stop every reader of the stage. |
| The quarantine's step is a third of the wave | `placement/quarantine.rs` | See below. |
| A new node takes a lost sink's indices, at any time | `placement/stage.rs` | A replacement did not grow the stage's set of sinks, and so got no stripes. Nor did any node that joined in the second half. |
| The previous stage is kept for five minutes after a loss | `tasks/state/kept_stages.rs` | Otherwise 1% of one stage costs all of every stage before it. That was not enough, and [checkpoints](chains.md) replaced it. |

### The allowance

A node may copy 8 MiB for suspects. That doubles each second while one machine is suspect, and does not grow while several are. A
wave cannot be told from a pause of many machines, so its bulk repair still waits for the 15 s. Early copies are spare replicas, which
give way on a full disk.

The first version renewed the allowance with each new suspicion. Then a run on 400 real machines showed hundreds of false suspicions of 2 to 8 s
for each node in one night, and each would have been worth 8 MiB or more. Now a silence counts only once it is longer than any that ended in the last
minute, so only a false alarm of record length costs anything.

### Restoring stripes

| Option | Why not |
|---|---|
| A record with stripes from several attempts | Every reader, report, heir and deletion names one attempt. |
| The node stores under the old id, and the owner checks the digest | A nondeterministic rerun would have mixed its bytes into a saved result by then. |
| A whole rerun, and no repair of the stripes of a lost maker | The same bytes, but a holder cannot know that a rerun is coming, or that it will match. |

So the owner sends the digest and the lost stripes with the task, and the node compares. A restored stripe has one replica until the planner's next
turn. That is safe enough for a result that has just been shown to be repeatable. A result with refs inside, a stream, an inherited or adopted result,
more than 64 MiB of lost stripes, and a node that cannot take them all fall back on the whole commit.

### The quarantine

**[A later design](quarantine.md) replaced this.**

The tasks of a lost machine reach [one more node every 5 s](bugs/lost-tasks-killed-several-nodes-at-once.md). By arithmetic, the 160 tasks of 2 s that 40 machines
take with them would need 55 s. Exempting a function that has succeeded before was rejected, since a task can be deadly by its input. With steps of a third of the
wave they need 13 s. The loss of objects grows with the square of a wave's size, so if the tasks were to blame, all later waves add an eighth to it.
Below six machines nothing has changed, which is most of why the loss during the maps, below, is no cheaper than before.

### The owner's work

A wave in a shuffle of 10,000 by 10,000 on 400 nodes makes 720,000 reports of new replicas. These were found by reading, and none was timed at that size:

- Each report had its whole record examined, by a linear search for each stripe, and had every holder told again what to trim.
- Each change of a partial loss had every reader look at all its inputs.
- Each input list named every new holder, which is 14 MB for each node. A long list now leaves out those that its readers can do without
  (`tasks/state/abridging.rs`), until a reader misses one.

## What it gains

All figures are single runs on four cores of a very busy machine.

| One of six machines replaced every 10 s; calm 40 s | Before | With the first four rules |
|---|---|---|
| Idempotent tasks | not run | 45 s |
| Default | not ended at 240 s | 95 s, with no error; 86 s with all the rules |

With two of ten machines replaced every 25 s, the same job with idempotent tasks took 103 s and gave 22 errors that were not final. With all the rules it takes 50 s, and gives none.

`bench/waves.py` has 24 nodes, and 0.9 GiB of data for 0.56 GiB of stores. Its tasks sleep, so it shows waiting and bytes, and not the cost of the bytes.
Three machines vanish. The calm job takes 62.9 s before and 62.5 s after, and sends its data once.

| | During the maps | Sent / data | During the reduces | Sent / data |
|---|---|---|---|---|
| Before, with a retry loop | 76.4 s | 1.28 | 84.7 s | 1.35 |
| Early repair and restored stripes (4b5cb163) | 76.9 s | 1.22 | 83.5 s | 1.20 |
| And readers do not wait, with patience (eefbbea8) | 76.7 s | 1.24 | 78.4 s | 1.18 |
| The same, idempotent | 70.4 s | 1.24 | 72.6 s | 1.19 |

The bytes leave out what the lost machines had sent. The model of the quarter night on 100 machines takes 158 s when calm, and loses ten machines:

| | Wave at 40 s | Sent / data | Wave at 90 s | Sent / data |
|---|---|---|---|---|
| Before | 164 s | 1.15 | 180 s | 1.27 |
| Early repair and restored stripes | 162 s | 1.14 | 175 s | 1.25 |
| All the rules, with patience | not run | | 182 s | 1.25 |

So the model shows no gain in time. With all the rules, a wave at 125 s makes it 186 s. The model charges nothing for the owner's work or for disks. Keeping the previous stage, the wider quarantine and the new sinks have tests, but no timings of their own.

## Wrong guesses

- We expected whole reruns and the flood of repairs to be what a wave costs. In both measurements they are a few seconds. It is the waiting that costs.
  On real machines the largest cost was one that neither measurement showed: [verifying every disk for the replacements](bugs/joining-node-made-every-disk-be-read-at-once.md).
- Letting unharmed readers go on is not free. They fill the slots, and a rerun that starts at 15 s has only five more before a plain script gets its error.
  So they go on only with patience, or if the lost task is idempotent.

## Two rules of the simulator's oracle that were wrong

New timings made two old situations turn up among the tested seeds.

- A driver had no node for 13 s, and its new node had yet to give up on a holder when the deadline came. The oracle wanted a rerun under way, which the
  rule against early repeats forbids. It now accepts that as a reason for a slow rerun, for 15 s after such a move, unless the task is idempotent.
- An attempt behind a partition had borrowed a batch of streamed inputs, which were freed after another attempt had returned. The oracle took those for a
  program's refs. Pinning them instead would keep a whole stage for as long as the silence lasts.

## Measuring it again

```sh
python bench/waves.py calm maps reduces
cargo run --profile checked -p treadle-sim -- night quarter 100 --seed 1 --wave 90
cargo run --profile checked -p treadle-sim -- search 200 --from 9500000000
```
