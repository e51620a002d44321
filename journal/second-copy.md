# Where the second copy goes

**The problem.** A result is saved only when two nodes have it, so every byte of a shuffle crosses the network once
before anyone reads it. Sent to a buddy, that crossing is pure cost, and each reducer must still pull from every node.
Sent to where it will be read, it is the shuffle. But a map does not know who will read what.

**What all three designs share.** A segment is cut by return index into G stripes, and sibling tasks send the same stripe
to the same nodes. Readers are placed on a holder of their stripe. It is only a placement of copies, so any way of
reading stays correct.

| | G | Crossings for each byte | Peers for each node |
|---|---|---|---|
| Buddy, and an all-to-all pull | 1 | 2 | N |
| Two-hop grid | sqrt(N) | 2 | 2 sqrt(N) |
| Full push | N | 1 | N |

Commit 298da36 has all three behind knobs, and `bench/knobs.py` there runs them.

**Measured** on one quiet 32-core machine (AMD EPYC, floor 0.9 s), one CPU a node. Seconds, each run in order, so the
first is the first after `treadle up`. Dense is `bench/shuffle.py`, with its digest not checked in these runs. Sparse is
`bench/sparse_readers.py`: the same maps, and reducers that read a twentieth of their column.

| Nodes | Design | Dense | Sparse |
|---|---|---|---|
| 32 | Buddy | 5.04, 4.68, 4.54 | 2.36, 2.10 |
| 32 | Grid | 4.04, 3.99, 4.50 | 2.53, 2.53 |
| 32 | **Full push** | 5.29, 3.30, 3.19 | 2.30, 2.22 |
| 400 | Buddy | 17.2, 10.2, 11.0 | 4.67, 4.59 |
| 400 | **Grid** | 10.6, 5.63, 5.63 | 3.62, 3.90 |
| 400 | Full push | three runs had not ended after 60 s | not run |

Later, at 1f6533b, on a machine of the same kind, with every answer checked (`bench/second_copy.py` there):

| Nodes | Design | Dense | Sparse |
|---|---|---|---|
| 64 | Grid | 3.66, 3.75, 3.59 | 1.97, 1.98 |
| 64 | **Full push** | 7.58 (a fresh machine), 3.37, 3.05 | 2.39, 2.45 |
| 128 | **Grid** | 4.12, 3.65, 3.75 | 2.11, 2.07 |
| 128 | Full push | 5.07, 3.87, 3.48 | 2.89, 2.89 |
| 1,000 | Buddy | the first run ended in `ObjectFetchTimedOutError` | not run |
| 1,000 | **Grid** | 16.4, 7.08, 7.07 | 5.89, 6.05 |
| 1,000 | Full push | the first run had not ended after 60 s | not run |

**What we chose.** A full push up to 64 nodes, and the grid beyond. Each node works that out from its roster. At 400 nodes
a full push is 800,000 messages of 10 KB over 80,000 pairs of nodes, and messages cost more than bytes.

**The price of the second copy** is memory, 7.6 GiB more for the main job, and no time that we can measure. On 32 nodes at
372f346, with `copies=1` on the maps it took 3.61, 3.41 and 3.22 s, and just before each with two copies 3.57, 3.18 and 3.14 s.
Every byte crosses the network once either way.

**Wrong guesses.**

- We expected a buddy to win for sparse readers, since striping for readers that never come looks like waste. It ties at 32
  nodes and loses at 400: the bytes are pushed either way, and a sparse reader still finds its few pieces on few nodes.
- The first design had the owner choose the rows, so that siblings would agree. Nodes that sort the same roster agree
  anyway. That removed a message, made puts and actors' results work alike, and lets all jobs share warm connections.

**Left open.** The buddy's failure is a warning. It has 1,000 nodes on 32 cores dial each other all at once, and they were so
starved that a read was given up on. A job whose every task reads single returns from every node would do the same.
