# Holders replace lost replicas, and owners are told afterwards

## The problem

Until 2f282e7, only an object's owner knew where its two replicas were, so only the owner could order a repair. A paused
driver repaired nothing. We paused a driver and killed two of five nodes 30 s apart, and **185 of 500 objects were
lost**. The same flaw broke [rolling restarts](catching-up.md) and [drains](draining.md).

## The options

Only one design was built (7462eef). In it, each holder checks on every tick whether its stripes are short of a replica,
and copies those that are. The new holder then reports to the owner, and the owner asks every node before it declares a
loss. One alternative to each of those three parts was rejected on paper, and has no measurements.

| Option | Why not |
|---|---|
| Scan the store when a peer's health changes | That needs a hook for each cause, a scan under a time budget, and another scan for each `treadle status`. |
| The source of a repair reports the new replica | Its report dies with it, and can be overtaken by the new holder's report of a loss. |
| The owner waits a few seconds before it declares a loss | That would slow every real loss by the whole wait, and would still be a guess. |

## The choice

Each holder keeps a table of its stripes, with the other holders (co-holders) of each and the number of replicas wanted.
The second holder's co-holder is whoever pushed to it, and the first holder learns from the acknowledgement, so storing a
result takes no more messages than before. Stripes with the same co-holders are indexed together. A node has about sqrt(N)
such groups, so it checks every group on every tick. Death, silence, a drain, a corrupt co-holder and a new node then need
no handlers of their own, and the bytes that are short of a replica fall out of the same loop.

**A node reports only on its own replicas.** The new holder tells the co-holders and the owner. Channels keep order, so
the reports about one node cannot pass each other, and it does not matter if the source has died by the time the owner
wakes. That report is the same message as the periodic scan for orphaned replicas. The owner lists any holder of the
attempt that counts, and has anything else dropped. That one rule settles the races between a move and a free.

**An owner asks before it declares a loss.** When it wakes, it may hear of both deaths before it hears of the repair. So
when no listed holder is left, it makes one round trip to every node, which delivers any report that is on its way. This
delays the report of a real loss by two ticks, and by about 2 s for each of two rounds at most if some node does not
answer. We measured its worth at 30bf05e, under the simulator's [strict rules](strict-simulator.md). Those rules were
then new and optional, and 17 of 1,500 seeds still failed them with the round trip in place. With the round trip switched
off, 22 failed. Four of the 22 reported an intact object as lost for good. Two of those four objects were inherited, and
an heir depends on the same round trip.

With this design, the same trial lost no object. Each side was run once, on one 32-core machine with a load of 100
to 600. The simulator checks that every held object has two replicas again 32 s after the last fault. With repair
switched off, that check fails 37 of the first 1,000 seeds from 3,000,000,000.

### Surplus replicas stay until their object is freed

Two holders that each dropped their replica on the strength of the other's would lose the object, so trimming needs one
arbiter, and the only one is the owner, who may be silent. The owner did not trim before either. After one node of five
was cut off for 20 s, the stores held 822 MB and not 629: 131 MB that the majority had copied, and 62 MB that the
isolated node sent into the partition or as it healed. Freeing the objects emptied every store.

### The cost to the main job

These are six alternating runs of `bench/shuffle.py --size 1000` on 12 nodes, with the `quick` profile, on the same
loaded machine.

| | Wall time, median (range) | CPU of all nodes, median (range) |
|---|---|---|
| aa92d32, before | 2.35 s (1.84 to 2.96) | 6.6 s (6.2 to 7.1) |
| 7462eef, after | 2.23 s (1.84 to 2.68) | 6.9 s (6.2 to 7.0) |

The difference is within the noise, which is large here. One cost is certain: co-holders now exchange heartbeats for as
long as they share a stripe, and not only while they push to each other.

### What is left

- A spilled stripe is read whole in order to be copied, so one very large object needs its size in memory during a
  repair.
- One corrupt piece invalidated its whole replica, until [that was fixed](bugs/damage-loses-neighbours.md).

## Wrong guesses

- The simulator lost an object in a rolling restart after a repaired copy was damaged as it arrived. The receiver now
  verifies a repair before it acknowledges it. A copy that goes bad later was then found only when it was read or
  repaired. Holders now also [scrub](scrubbing.md) their replicas.
- A holder that was paused when its co-holder died counted 15 s of silence afresh on waking, so its repair began 45 s
  after the death. It now repairs as soon as it suspects a co-holder that gossip reports as silent. Bytes whose other
  holder is suspect now count as having one copy.
- The driver remembered that its search for the replicas of a paused worker's objects had found none. When that worker
  was later lost, the driver did not search again, and 3 to 18 of 120 repaired objects stayed unreadable. It now forgets
  a search when the worker is back.

## Measuring it again

```sh
python bench/repair.py paused
pytest -k test_repair
cargo run --profile checked -p treadle-sim -- search 1500 --from 3000000000
```

The strict rules are now the only ones. At 30bf05e, set `TREADLE_SIM_STRICT=1` to apply them.
