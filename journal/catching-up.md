# A joining node is not ready until repairs have finished

> [scrubbing.md](scrubbing.md) later made a joining node wait for the remaining replicas to be verified too.
> [bugs/alive-too-early.md](bugs/alive-too-early.md) removed the cases in which it did not wait, and put the state in gossip.

## The problem

Nothing showed that replicas were missing, so a rolling restart went on to the next node while the last node's data was
still being copied. We stored 2 GB on five nodes with links of 1 Gbit/s. We then killed and restarted each node, 3 s
after `treadle status` had listed all as alive. At 2f282e7, **436 of 500 objects were lost**.

## The options

Only the second option was built (7462eef).

| Option | Result |
|---|---|
| Gossip a "catching up" status in the membership list | Other nodes list a newcomer as alive as soon as its handshake ends, so a script that polled at that moment would go on too early. |
| **Keep that state in the node's own report** | Chosen. `treadle status --brief` asks the nodes that were restarted. |

## The choice

A node that joins asks every other node to answer when [its repairs](repair-by-holders.md) are done, and is listed as
catching up until they have. A holder answers once it has nothing left to copy that can be copied. It must also have
heard, since the question came, from each node with which it shares a stripe, or have given up on that node. In a
cluster that has never stored a replica, nobody is asked.

At 7462eef the same rolling restart lost nothing, and catching up took at most 5.3 s. Each side was run once, on one
32-core machine with a load of 100 to 600. On 80 nodes, six restarts each took 1.1 to 1.6 s from the kill to being
ready. On 8 nodes with 135,000 stored segments and stripes, they took 0.9 to 1.1 s.

## Wrong guesses

At first a node caught up only if the membership list had a dead or silent node, or an earlier node at the same address.
So a replacement that came at a new address, 4 s after a silent loss of power, was ready at once. Killing the next node
then lost 5 to 7 of 200 objects. Since 81d4502 every node that joins catches up, once gossip says that the cluster has
ever stored a replica.

## Forty replacements on 400 machines

In [a stormy night of 5b1231aa](background-packets.md), none of the 40 replacements caught up in 170 s. Meanwhile the mean machine read 45 to 170 MiB/s from its disk, and some read 440.

| Cause | Cure |
|---|---|
| Each joiner had each member ask its co-holders to read again, however lately they had. | A question says since when. One pass over the whole store serves all who ask, and leaves out what has been stored or read since. A question waits for two passes at most. |
| A node with no task for 30 s read at full speed, although it still served the readers of its maps. | The pass is paced while any job has demand, and while the node has repairs to make. |
| Each change in who was absent voided every answer. | Answers are kept. After a loss they are confirmed once, when nothing else is awaited. |
| Each voided answer had every driver go through all its records, for each joiner. | Owners are asked last, and joiners that name the same absent nodes share the question. |
| At each tick, a member sorted the membership and went through all its groups of stripes, for each joiner. That was over 10% of one profiled core. | Both happen once a tick, and the table keeps a count for each co-holder. |
| A joiner probed 64 nodes for as long as it waited. | It probes four, besides those that have not answered or are listed as lost. |

In lockstep, 100 nodes with 100,000 replicas lost one. Then one joined, and then twenty, a tick apart. A batch took 50 ms to verify. The counts are exact, and the CPU time is one run's.

| | Before (4f8cd990) | After |
|---|---|---|
| Replicas read for one joiner; for twenty | 101,073; 202,549 | 101,936; 141,266 |
| Frames while the twenty caught up | 227,997 | 149,218 |
| Until the last of them had | 40 s | 24 s |

The model has no merged runs, no false listings and no job records, so it shows only the first cure. The others were not measured apart. With all but the count for each co-holder, and with other changes
to the drivers and the failure detector, every replacement caught up in the next night on 400 machines.

**Two things were not done.** An answer can still be taken back when a member finds a shortage, so a cluster that never stops losing machines lists no joiner as alive. Keeping that answer would
let a rolling restart go on just after a second loss. And results that can be computed again are still verified, since a task that may be retried need not be deterministic.

A busy node scrubs a replica from its first minute again, and not from its tenth. That is at most 8 MiB/s, which by those machines' timelines is under 1% of a core. It has not been measured by itself.

### What stalled the nodes

Twenty-one nodes of that night dropped heartbeats. We expected work in the node's loop for every stripe at each change of health, and found none. The timelines showed 80 MiB/s arriving
and 600 MiB of memory going, so the second guess was a hot reader that asks 350 makers at once. That was wrong too. In a later night with profiles, all five stalled nodes
were decoding lists of replicas, and each had just become the node of the largest job's driver. That driver moved 24 times in two minutes. At each move all nodes sent their unacknowledged reports
again, which stalled the new node, so that the driver moved on. Bounding the reports for orphans (`node/store/replica_reports.rs`) is the cure. Three smaller changes came of the search:

| Change | Why | Measured |
|---|---|---|
| A search for replicas that is repeated at once asks no node twice about a result whose task is kept. | One late node of 360 had all of them report 900 maps again, every 2 s. | By a unit test only. |
| In a large cluster, the report of a repair waits up to a second for a packet, if the result can be computed again. | There was a packet to the driver for each stripe. | In `night equal 100 --wave 6`, the first driver's node sent 242 packets of work a second, against 257. The builds differed in other changes too. |
| A node's bulk fetches share a window of 128 MiB for each CPU. A fetch gives up its place after 2 s. | There was only one for each holder, so a reader could ask for gigabytes at once. | No gain has been shown. With 32 MiB, two nodes fetched at 45 MiB/s for 13 and 18 s while 40% idle, so it was widened. |

## Measuring it again

```sh
sudo python bench/repair.py restart
cargo test --profile checked -p treadle-sim --lib twenty_join -- --ignored --nocapture
```
