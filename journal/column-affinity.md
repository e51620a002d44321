# Readers stay in their column of the grid

> [saturated-machines.md](saturated-machines.md) later changed how long a slow node keeps its readers.

## The problem

On 40 machines of 10 nodes each, the [main job](main-job.md) took 36.9 and 24.6 s, and later
[failed with no fault](runs/scale.md#40-machines-of-10-nodes-the-collapse). Each node had 350 to 600 connections, where
[the grid](second-copy.md) was meant to need about 40. One machine collapsed under its handshakes.

We reproduced the growth with 400 nodes on ten cores. With only two suspicions in all, nodes had 95 peers each after one
job and 175 after two, where the grid and the gossip neighbours account for about 46. Idle nodes were taking readers
from other columns, and each such reader costs a connection to every node of the column that has its inputs.

## The options

Our first two changes (2cd9549, 02e7dbe) did not help. A simulated cluster of 256 nodes, in which a node needs 38 peers,
then showed the causes one by one. For each cause, only one remedy was built (ce24ca0, 6db7caf).

| Cause | Remedy | Peers of a node, before and after |
|---|---|---|
| Any idle node could steal a reader. | A column shares out its own readers. Other nodes help only with tasks that were seen to be long, or after 20 s. | 48.8 and 44.7, on 400 nodes |
| A silent node's stripes went to any node of the row, and its leaving the membership list shifted every node in the grid. | A silent node keeps its place, and another node of its column takes its stripes. | 74 and 45, with eight nodes pausing repeatedly |
| A starved driver suspected every node, and so its readers went anywhere. | Readers wait for their column. | 60 and 42 |
| A node that could not replicate connected to every member. | It tries 24 members. | 255 and under 40, for that node |
| A reader that suspected its column turned to every map's own node. | If a third of a node's peers are late, they get 4 s, and a read waits for 8 s. If two thirds are suspect, the node opens no new connections. | 255 and under 64, for that node |

## The choice

We kept all five. A failed connection is also retried only once, after 1.5 s, and a failed read that rests only on a
suspicion never becomes an error. On the same kind of cluster, the main job then took 9.1 s, with 99 connections for
each node.

There are two prices. A node that finds 24 others silent, and none answering, saves a result with one replica although a
few other nodes might be reachable. And long tasks that all read one stripe wait up to 20 s for help from other columns.

## Wrong guesses

- We guessed that false suspicions caused the connections. The local run had almost none.
- We suspected our first two changes of slowing the main job on 400 local nodes from 5.6 to 6.5 s. One of them,
  connecting to every member, is gone. The other, choosing the least busy holder, stays: in the simulator it adds no
  connection, and saves 4% of the owner's messages and of the time. The local times were not measured again, because the
  machine was never quiet.

## Measuring it again

```sh
cargo run --release -p treadle-sim shuffle 256
```
