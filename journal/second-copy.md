# The second replica is the shuffle's first hop

> [stage-maps.md](stage-maps.md) later gave the choice of nodes to the owner, and kept the grid only for small stripes.

## The problem

A result is saved only when two nodes have it, so every byte of a shuffle crosses the network once before anyone reads
it. If the second replica goes to a fixed buddy node, that transfer is pure cost, and each reducer must still pull from
every node. If the replica goes to where it will be read, the transfer is the shuffle itself. But a map does not know
who will read what.

## The options

All three designs share one mechanism. A task's results are divided by return index into G *stripes*, and sibling tasks
send the same stripe to the same nodes. A reader is placed on a node that holds its stripe. This only decides where
replicas go, so any pattern of reading stays correct. N is the number of nodes.

| | G | Network transfers for each byte | Peers for each node |
|---|---|---|---|
| Buddy, and an all-to-all pull | 1 | 2 | N |
| Two-hop grid | sqrt(N) | 2 | 2 sqrt(N) |
| Full push | N | 1 | N |

Commit 298da36 has all three behind switches. We measured them on one quiet 32-core machine (AMD EPYC, floor 0.9 s),
with one CPU for each node. The figures are seconds for each run in order, so the first is the first job after
`treadle up`. *Dense* is the [main job](main-job.md), whose answer was not checked in these runs. *Sparse* is
`bench/sparse_readers.py`, which has the same maps, and reducers that read only a twentieth of their pieces. The sparse
figures have two runs each.

| Nodes | Design | Dense | Sparse |
|---|---|---|---|
| 32 | Buddy | 5.04, 4.68, 4.54 | 2.36, 2.10 |
| 32 | Grid | 4.04, 3.99, 4.50 | 2.53, 2.53 |
| 32 | **Full push** | 5.29, 3.30, 3.19 | 2.30, 2.22 |
| 400 | Buddy | 17.2, 10.2, 11.0 | 4.67, 4.59 |
| 400 | **Grid** | 10.6, 5.63, 5.63 | 3.62, 3.90 |
| 400 | Full push | three runs had not ended after 60 s | not run |

We repeated the comparison at 1f6533b, on a machine of the same kind, with every answer checked.

| Nodes | Design | Dense | Sparse |
|---|---|---|---|
| 64 | Grid | 3.66, 3.75, 3.59 | 1.97, 1.98 |
| 64 | **Full push** | 7.58 (a fresh machine), 3.37, 3.05 | 2.39, 2.45 |
| 128 | **Grid** | 4.12, 3.65, 3.75 | 2.11, 2.07 |
| 128 | Full push | 5.07, 3.87, 3.48 | 2.89, 2.89 |
| 1,000 | Buddy | the first run ended in `ObjectFetchTimedOutError` | not run |
| 1,000 | **Grid** | 16.4, 7.08, 7.07 | 5.89, 6.05 |
| 1,000 | Full push | the first run had not ended after 60 s | not run |

## The choice

Treadle uses a full push up to 64 nodes, and the grid beyond that. Each node works out which from its own membership
list. At 400 nodes a full push is 800,000 messages of 10 KB over 80,000 pairs of nodes, and the messages cost more than
the bytes.

The second replica costs memory, 7.6 GiB more for the main job, and no time that we can measure. On 32 nodes at 372f346,
the job took 3.61, 3.41 and 3.22 s with `copies=1` on the maps. Just before each of those runs it took 3.57, 3.18 and
3.14 s with two replicas. Every byte crosses the network once either way.

The buddy design's failure at 1,000 nodes is a warning. It had 1,000 nodes on 32 cores all connect to each other at
once, and they were so starved of CPU that a read timed out. A job in which every task reads single results from every
node would have done the same. [Relays](relays.md) were added later for such jobs.

## Wrong guesses

- We expected a buddy to win for sparse readers, since striping for readers that never come looks like waste. It ties at
  32 nodes and loses at 400. The bytes are pushed either way, and with stripes a sparse reader still finds its few
  pieces on few nodes.
- The first design had the owner choose the nodes for each stripe, so that sibling tasks would agree. Nodes that sort
  the same membership list agree anyway. Dropping the owner's part removed a message, made puts and actors' results work
  alike, and lets all jobs share warm connections.

## Measuring it again

The switches were removed afterwards. To compare the designs, run bench/knobs.py at 298da36, or bench/second_copy.py at
1f6533b. These commands measure the design that was kept:

```sh
python bench/main_job.py nodes_32 nodes_400
python bench/sparse_readers.py
```
