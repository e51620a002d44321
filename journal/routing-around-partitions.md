# One router carries all traffic round a partial partition

## The problem

In a partial partition, two nodes cannot reach each other although both reach a third. Treadle had five mechanisms for
that, and each had been added for one failure that we had seen:

1. An owner [moved the task, or had an extra replica made](extra-replica.md).
2. A reader [fetched through the owner's node](proxy-fetch.md), after 10 s.
3. A node [believed its own evidence over gossip](local-liveness-override.md).
4. A node that could place a replica nowhere else sent it to the owner's node.
5. A node whose [relays](relays.md) had failed asked the far node for a direct link.

None of them carried messages between processes. So actor calls and borrows failed after 15 s, and a reader could get
`OwnerDiedError` while only two nodes were partitioned.

## The options

We built a single router and compared it with the five mechanisms. **The five mechanisms lost. They are at ee2f89f,** which
also has the simulator's bridged partitions and the partition drills of the main job, so it can be measured again.

Figures marked \* come from the router's first version, which was measured before the core was divided into components.

**The simulator.** Seeds from 9,000,000,000 inject one partition that leaves a path between all nodes: between a pair,
between a pair for TCP alone, round one node, or between two halves. The oracle is not told of it, so it allows no error.

| 2,000 seeds | Five mechanisms | Router |
|---|---|---|
| A reader got an error | 313 | 0 |
| Of those: a silent owner, a node taken for dead, an actor out of reach, copies out of reach | 198, 93, 10, 12 | |

These seeds also fail if a healthy node is given up on. We turned that check off for the five mechanisms, which fail 905
of 1,500 seeds with it. The router passes with it.

**Staged cases.**

| | Five mechanisms | Router\* |
|---|---|---|
| The first read across a partition, simulated | about 10 s | 3.8 s |
| The same, on real processes | 10.3 to 11.0 s | 3.4 s |
| Queued tasks whose input and its owner are beyond the partition | errors after about 19 s | values after 3.0 to 7.4 s |
| Times that a holder sends an object that two nodes read across the partition | 1 | 2 |

**The main job** at 1,200 × 1,200 on 32 nodes of one machine, which other work shared. Each cell gives two runs, in
seconds. With no fault, the job took 0.9 to 2.0 s in both versions.

| Partition | Five mechanisms | Router |
|---|---|---|
| Between two nodes | 1.2, 2.9 | 1.1, 2.3 |
| Between one node and the driver's | 2.7, 3.3 | 2.8, 4.1 |
| Between one node and all but the driver's | 8.6, 8.9 | 7.0, 7.3 |
| Between two halves, with a bridge | 9.5, 9.8 | 6.8, 8.0 |

**With no fault,** we timed the full main job on the same busy machine, at 5e0f660's parent and with the router (f9e03cd).
Each cell gives the median and the range of six runs, in seconds. The difference is within the noise.

| Nodes | Five mechanisms | Router |
|---|---|---|
| 32 | 3.5 (2.4 to 4.3) | 3.1 (2.3 to 3.8) |
| 100 | 2.9 (2.4 to 3.8) | 2.8 (2.4 to 3.9) |

**Eight machines** with one core and three nodes each. Both versions ran at once, and met the same partitions of 25 s:
one between the reader's machine and the holder's, and one between the reader's and all but the driver's.

| | Five mechanisms | Router\* |
|---|---|---|
| The longest `get` of 200 KiB in each partition | 9.8 s, 10.0 s | 2.9 s, 3.3 s |
| The longest `get` of 32 MiB | 4.4 s | 1.0 s |
| The longest actor call in each partition | 18.7 s, 19.1 s | 3.0 s, 3.2 s |
| Actor calls that failed | 50 | 0 |
| The median `get` of 200 KiB, over the whole run | 9.2 ms | 13.0 ms |
| The median actor call | 3.6 ms | 6.0 ms |

The router's medians are higher partly because they include the many requests that it relayed. We repeated the first
partition with the router as it was merged. The longest small `get` took 3.3 s against 10.1 s, and the longest actor call
took 3.7 s.

The same machines ran a shuffle of 600 × 600, with each version in turn. Every answer was right. The times are in
seconds, for the job in which the partition began, and then for the jobs that started during it.

| Partition | Five mechanisms | Router\* |
|---|---|---|
| None | 3.4 to 3.9 | 3.8 to 4.1 |
| Between two machines | 5.1; 4.0 | 4.2; 4.0 to 4.1 |
| Between one machine and the driver's | 4.5; 4.1 to 4.3 | 5.4; 4.3 to 4.7 |
| Between one machine and all but the driver's | 9.8; 5.8 to 6.9 | 8.6; 6.2 to 7.1 |

On a second set of machines with no partition, the order was reversed: 4.9 to 5.3 s for the five mechanisms, and 4.4 to
4.7 s for the router as merged. So these runs show no difference for a shuffle, whose tasks can simply run elsewhere.

## The choice

We kept the router, in `node/router/fallback`. It is not smaller: with its tests, it added about 1,850 lines to the core and
removed 650. But it has one rule, and covers every kind of message.

- **A node searches when a path has been silent for 2 s.** It asks three nodes to pass a check on, as SWIM's indirect
  probes do. A path that answers becomes a source route, and the channels above only send some packets again.
- **A read names its owner's node as a hint.** So if the reader reaches the owner, and the owner reaches a holder, then
  the reader reaches that holder.
- **A slow node does not look like a partition.** A path is adopted only after it has carried 128 KiB each way while the
  usual path stayed silent. A slow node answers on all paths at once, so nothing changes. In the staged test, a holder
  that falls behind for 3, 8 or 12 s causes no relayed bytes.
- **Relayed bytes need credit.** A relay grants 32 MiB in all, in turns of 4 MiB.
- **A node behind a relay attracts no work.** It counts as degraded for placement and for replicas. A node that reaches
  three quarters of its peers only through relays announces that by gossip.

The router has four weaknesses. A partition of 3 to 10 s now brings relayed reads, where readers used to wait. A relay
does not merge two nodes' reads of one object. Beyond 64 nodes, a bridge is found only if one end talks to it, or draws it
in a sample of 24. And a node that loses packets to most of its peers gets no fallback path, since none would be better.

## Wrong guesses

- **We expected to delete `ReadMiss::cut_off` too,** with the owner's table of partitions. Under heavy packet loss no path
  works while every node seems alive, and only that table then tells queued tasks within 30 s. It stays, as a deadline.
- **A cancelled fetch was sent again when the path changed,** which doubled the relayed bytes. The transport now withdraws it.
- **Trying every corner of the grid as a relay made an isolated node dial 44 others,** where the test allows 40. A search
  now asks the nodes that it hears, and each of them tries one corner.
- **Paths grew to four relays,** because a relay extends a search by its own fallback path. The searcher now tries each
  relay of a long path alone. It must not do so once the usual path has answered: six outages of 2 s left a node with
  links to 52 others.

## Measuring it again

```sh
cargo run --profile checked -p treadle-sim -- search 2000 --from 9000000000
python bench/faults.py 'partition-*' --size 1200 --repeats 2
python bench/partial_partition.py --address HOST:PORT --reader HOST --holder HOST
```
