# Holders replace lost replicas, and owners are told afterwards

**The problem.** Until 2f282e7 only an object's owner knew where its two replicas were, so only the owner could order a
repair. A paused driver repaired nothing, and a drain waited for it for ever. Nothing showed that replicas were missing,
so a rolling restart went on to the next node while the last one's data was still being copied.

`bench/repair.py` at full size: five nodes on one 32-core machine, shared with other work (load 100 to 600), one run each.

| Drill | 2f282e7 | 7462eef |
|---|---|---|
| 2 GB on 1 Gbit links; kill and restart each node, 3 s after `status` lists all as alive | 436 of 500 objects lost | none lost; catching up took at most 5.3 s |
| Pause the driver; kill two nodes 30 s apart | 185 of 500 lost | none lost |
| Pause the driver; drain two nodes | the first had not ended after 25 s | both done in 1.1 s, none lost |
| Drain the four nodes that a 35 s task moves to | `NodeDiedError` | the right answer, from the fifth attempt |

**Only one design was built.** The others below were rejected on paper, and have no measurements.

## Who knows what

Each holder keeps a table of its stripes, with the other holders (siblings) of each and the number of replicas wanted. The
second holder's sibling is whoever pushed to it, and the first holder learns from the acknowledgement, so storing a result
takes no more messages than before. Stripes with the same siblings are indexed together. A node has about sqrt(N) such
groups, so the `Replicator` judges every group on every tick. Death, silence, a drain, a corrupt sibling and a new node then
need no handlers of their own, and the bytes that are short of a replica fall out of the same loop.

*Rejected: scan the store when a peer's health changes.* That needs a hook for each cause, a budgeted scan, and another
scan for each `status`.

**A node reports only on its own replicas.** The new holder tells the siblings and the owner. Channels keep order, so the
reports about one node cannot pass each other, and it does not matter if the source has died by the time the owner wakes.
That report is the same message as the periodic audit. The owner lists any holder of the attempt that counts, and has
anything else dropped. That one rule settles the races between a move and a free.

*Rejected: the source reports the move.* Its report dies with it, and can be overtaken by the new holder's report of a loss.

**An owner asks before it declares a loss.** When it wakes, it may hear of both deaths before it hears of the repair. So
when no listed holder is left, it makes one round trip to every node, which delivers any report that is on its way. This
delays the report of a real loss by two ticks, and by about 2 s for each of two rounds at most if some node does not answer.
With the round trip switched off at 30bf05e, 22 of 1,500 strict simulator seeds failed and not 17, four of them by
reporting an intact object as lost for good (two of those were inherited, and an heir depends on the same round trip).

*Rejected: wait a few seconds before declaring a loss.* It would slow every real loss by the whole wait, and still be a guess.

## Surplus replicas stay until their object is freed

Two holders that each dropped their replica on the strength of the other's would lose the object, so trimming needs one
arbiter, and the only one is the owner, who may be silent. The owner did not trim before either. After one node of five was
cut off for 20 s, the stores held 822 MB and not 629: 131 MB that the majority had copied, and 62 MB that the isolated node
sent into the partition or as it healed. Freeing the objects emptied every store.

## Catching up

A node that joins a cluster whose roster has a dead or silent node, or another node at its own address, asks every node to
answer when its repairs are done. A holder answers once it has heard from each sibling since the question came, or has given
up on it, and has nothing left to copy that can be copied. A fresh cluster is asked nothing. On 80 nodes, six restarts each
took 1.1 to 1.6 s from the kill to being ready. On 8 nodes with 135,000 stored parts they took 0.9 to 1.1 s.

*Rejected: a status in the gossiped roster.* Other nodes list a newcomer as alive as soon as it has shaken hands, so a script
that polled at that moment would go on too early. The state is therefore in the node's own report, and `status --brief` asks
the nodes that were restarted.

## Draining

The draining node makes the copies, because it has to know when they are done, and a sibling may have dropped a stripe that
was freed. A staying sibling takes over after 15 s without progress, since a bad disk is a common reason to drain. The node
exchanges listings with each sibling before it counts on it, or two nodes drained together could each leave on the strength
of the other. A draining node marks its edition, so an owner that learns only of its death still charges no retry.

**A wrong guess.** The first version waited, up to the drain's timeout, for every result to be acknowledged. Under load a
driver was paused in the quarter of a second between receiving a result and acknowledging it, and the drain waited for
nothing. It now waits only until that owner is given up on, and warns.

## The cost to the main job

`bench/shuffle.py --size 1000` on 12 nodes, `quick` profile, six alternating runs on the same loaded machine:

| | Wall time, median (range) | CPU of all nodes, median (range) |
|---|---|---|
| aa92d32, before | 2.35 s (1.84 to 2.96) | 6.6 s (6.2 to 7.1) |
| 7462eef, after | 2.23 s (1.84 to 2.68) | 6.9 s (6.2 to 7.0) |

The difference is within the noise, which is large here. One cost is certain: siblings now exchange heartbeats for as long
as they share a stripe, and not only while they push to each other.

## What is still open

- A spilled stripe is read whole in order to be copied, so one very large object needs its size in memory during a repair.
- One corrupt piece condemns the whole replica that it is in.
- A restart that a drain causes still counts against an actor's `max_restarts`, because it resets the actor's state.

## To measure it again

```sh
sudo python bench/repair.py restart paused drain chase
pytest tests/test_repair.py
TREADLE_SIM_STRICT=1 cargo run --profile checked -p treadle-sim -- search 1500 --from 3000000000
```

The simulator checks that every held object has two replicas again 32 s after the last fault. With repair switched off, that
check fails 37 of the first 1,000 of those seeds.

## Later findings

- A node used to catch up only if the roster listed a lost node, or a predecessor at its own address. A replacement that came at a new address,
  4 s after a silent loss of power, was therefore ready at once, and killing the next node lost 5 to 7 of 200 objects. Now every node that joins
  catches up, once a rumour says that the cluster has ever stored a replica.
- The simulator lost an object in a rolling restart after a repaired copy was damaged as it arrived. The receiver now verifies a repair before it
  acknowledges it. A copy that goes bad later is still found only when it is read or repaired.
- A holder that was paused when its sibling died counted 15 s of silence afresh on waking, so its repair began 45 s after the death. It now
  repairs as soon as it suspects a sibling that the roster lists as silent. Bytes whose other holder is suspect now count as having one copy.
- The driver remembered that its search for a paused creator's replicas had found none. When that creator was later lost, the driver did not
  search again, and 3 to 18 of 120 repaired objects stayed unreadable. It now forgets a search when the creator is back.
