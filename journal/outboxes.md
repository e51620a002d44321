# A node sends its stripes from one outbox for each sink

## The problem

On one-core machines any packet costs about 0.35 ms. The heavy night sent 42 for each MiB, where the least is 17.5, and
[took 3.9 times its floor](runs/where-the-time-goes.md). Every stripe left by itself as soon as it was made. These are the messages that one result caused:

| Message | Before | Now |
|---|---|---|
| A stripe's last, part-filled packet | One for each stripe | One for each batch |
| `Pushed`, its channel's acknowledgement, and TCP's of both | Up to four for each stripe | Up to four for each batch |
| Heartbeats to the sink, for 3 s | For each stripe | Only for a batch that has taken 0.5 s |
| An offer and an invitation | For a stripe of 16 MiB | The same |
| To co-holders | None | None |
| To the owner | One packet | `ResultQueued` at once. The reports of a round share a packet. |

A maker also waited for its slowest stripe. We had blamed the node's limit on unsaved bytes. The real limit was the owner's: it sends a slot
four tasks, and a task kept its place until its result was saved.

## The choice

`node/replicator/outboxes.rs` decides when stripes leave. A batch is several ordinary pushes, all but the last of which are marked, so
that the sink answers them in one packet. Refusals, invitations and late holders therefore did not change.

| Rule | Why |
|---|---|
| A stripe waits for up to 5 s, until its outbox has 1 MiB, but only while every CPU has a task and its stage has another here. | A sender that shares a core with the maker otherwise keeps its outboxes empty. While the core is busy, waiting costs nothing. |
| The oldest outbox goes next, with up to 2 MiB. Eight batches are in flight for each CPU, and small ones share places. | With three, bare TCP fell from 77 to 60 MiB/s behind slow machines. |
| A batch gives up its place when twice what flew with it has been answered. If nothing is answered for 0.5 s, the places double. | A fixed time would make a slow *maker* send everything at once. |
| The node tells the owner when a result is queued, and the owner sends another task. It does not while most sinks have a whole batch. | More would fill no batch, and cannot be taken back from a machine that slows down. |
| All jobs share 512 MiB for unsaved results, or a third of the store. That shrinks to an eighth once a result has waited 10 s. | A stripe keeps its whole result in memory. |
| The owner has a result flushed for a `get`, a `wait`, a task with few inputs or a borrower. A rerun, a result that cannot be computed again, a drain and a quarantine never wait. | |
| A stripe that has not left watches nobody, judges nobody, and does not count towards a stalled result. | Watching 400 sinks once [collapsed the cluster](runs/where-the-time-goes.md). |
| A sink is passed over when it is suspect or degraded, or its batch has taken 6 s, or 1.5 s if it is the node's last, or it has taken under a third of its stripes for 2.5 s. A quarter may be at once. | See below. |
| Its stripes go where the stage's latest map says, or else to one of two sinks that all makers agree on. It is sent nothing more until the hedged batch has arrived. | A hedge then cannot feed an overload, and a reader has few sources. |
| The owner hears of a straggler 0.5 s after the other sinks have answered, and not when the result is saved. | The results that would have told it were the ones that waited. |

### Reading what went elsewhere

- A reader that has most of its inputs asks the one to three sinks that have the rest. It used to ask every maker, and wait for the slowest
  of hundreds. It still does if each maker has 1 MiB for it, or if a sink has not answered in 3 s.
- Inputs were fetched ahead only if the budget had room when their task arrived. That was so for a node's first two to four readers, and the slot
  idled through every fetch of the others. They now wait for the budget in turn.

Neither has been measured by itself. The model has no disks. Nor has one more change, [since undone](catching-up.md): a node with tasks scrubbed a replica only once it was ten minutes old.

## What it gains

Each figure is one run. Twenty-eight nodes shared seven cores, each behind a stand-in for the machines' tunnel. The build was f5732a53,
whose batches were whole at 2 MiB, and which had nothing else of the round's work.

| Packets for each MiB | All | TCP's acknowledgements | Small | Part-filled | Sent over data |
|---|---|---|---|---|---|
| Stripes of 250 KB: before | 52 | 18.6 | 10.0 | 4.0 | 1.02 |
| With outboxes, twice | 41, 36 | 13.8, 11.7 | 4.9, 3.5 | 1.2, 0.9 | 1.11, 1.09 |
| Stripes of 100 KB: before | 76 | 27.6 | 20.4 | 11.1 | 1.03 |
| With outboxes, twice | 60, 54 | 22.6, 19.2 | 12.5, 10.8 | 6.0, 4.7 | 1.15, 1.07 |

The extra bytes were fetches. Results that were saved together each blamed the sinks of the same late batch, so the owner moved indices for nothing.
The small stripes gained less because their nodes ran out of tasks while the driver answered, and an idle node does not wait.

These are the model's seconds, in one run each. It charges little for a packet, so it shows the waiting.

| Night | Before | f5732a53 | b8dbaafa | Now |
|---|---|---|---|---|
| `equal 10` | 18.9 | 17.1 | 17.7 | 17.3 |
| With a machine at 0.3 | 21.9 | 18.8 | 19.9 | 19.7 |
| At 0.1 | 20.7 | 20.3 | 27.9 | 19.8 |
| At 0.1 from the ninth second | 24.5 | 25.6 | 26.2 | 26.5 |
| `mixed 50`, the mean job | 8.5 | 7.5 | 7.1 | 7.2 |
| `alone 100` | 3.5 | 3.8 | 3.5 | 3.6 |

On 400 real machines, f5732a53 with the first builds of the other changes took the heavy night from 278 s on one set to 152.5 s on another, whose floor was 52.
On one set of 100, the round's changes of that hour took the quarter night from 144 s and 53 packets a MiB to about 110 s and 35, with 1,243 hedges.

## What failed

- **Batches that are whole at 2 MiB, and running ahead until the room is full** (f5732a53). A machine that slowed to a tenth near the end of a stage had far more
  to send and to take. The modelled job took 12.6 s, against 6.75 when healthy. Stopping when most sinks have a batch left it at 12.9, and 1 MiB with that gave 10.4.
- **Leaving late sinks to the outlier detector** (f5732a53). It passes a peer over after about 1.6 s, for 4 to 60 s, and slow *reads* count too. The real nights had 20,000 to 66,000
  hedges, to random sinks. Readers then fetched a tenth of the data in scraps from hundreds of makers, and reading took 40 to 65 s where 12 would do.
- **Judging a sink by its batch's time alone** (b8dbaafa). Among ten sinks, one at a tenth of the speed answers within 6 s. It also got every place that the others left free.
- **Blaming a sink whenever few batches are left.** A slow maker then hedged its own last batches. A late batch must take three times as long as another sink's latest.

## Wrong guesses

- We meant to send a stage's first result at once, and to hold only those that follow briskly. With forty jobs, that alone would have doubled the batches.
- We expected one hop to every node to win once batches were large. These machines pay for each peer too, and few peers won.
- The idle time of the reading phase was not the disks', which waited for 1 to 2% of it.

## What is left

- A `wait` for all of a stage's results flushes each of them, so such a program gets smaller batches.
- A hedged batch stays in the link's queue, with its results, until the socket has taken it.
- A machine that falls to a tenth in mid-stage costs the modelled job 2 s more than it did.
- After a wave, idle machines read their disks at full speed. We believe that they verify their stores for the joiners, which is paced only beside tasks.
- Repairs still go a stripe at a time, with a report to the owner for each.

## Measuring it again

```sh
cargo run --release -p treadle-sim night equal 10 --slow 0.3
python bench/node_cost.py --pin --nodes 40 --size 1000 --mean-bytes 7168
```
