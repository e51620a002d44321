# Relays: no node needs a connection to every other

> [failure-detector.md](failure-detector.md) later replaced the way that far nodes are probed.
> [Small reads](relayed-small-reads.md) later went through relays too, and
> [one router](routing-around-partitions.md) now takes over when the grid's relays fail.

## The problem

[The grid](second-copy.md) keeps the [main job](main-job.md)'s bytes to 2√N connections for each of N nodes. Two things
still needed a connection and heartbeats to every node.

- **Borrowed refs.** In the shuffle of puts, every reducer reads from an owner on every node. On 400 machines that is
  160,000 connections, and the job failed with `OwnerDiedError`. A bare all-to-all exchange, with no Treadle, could not
  keep its connections up there either.
- **A driver's node** deals with every node that the job uses. At 4,000 nodes that is 8,000 heartbeats a second from one
  core.

## The options

Only the last option was built (e2369fe). The first is the code before that commit.

| Option | For | Against |
|---|---|---|
| Keep direct connections, and open them more slowly | It needs no new mechanism. | The connections and their heartbeats are the cost, and not only opening them. |
| Replicate small puts into the grid, as results are | It reuses stripes. | It helps only one shape of job. Subscriptions, reference counting and the driver stay all-to-all. |
| **Relay through the node where the sender's row meets the receiver's column** | It carries any traffic, and needs no connection that the grid lacks. | It adds a second hop, and a third node that can fail. |

## The choice

Relaying was cheap to add, because [channels](channels.md) already ran from end to end and made up for broken
connections. A route can change at any moment, for the price of a retransmission.

A relay is a grid neighbour of both ends, so it exchanges heartbeats with both. The far node counted as alive until the
relay said otherwise, and the far process itself was probed only every 3 s. Each pair of nodes has two possible relays.
If one fails, the other is used, and if both fail, the nodes connect directly. Direct connections are still used between
nodes on one machine, between nodes that exchange anything other than small reads on their own account, between busy
pairs, and in clusters of up to 64 nodes.

| In the simulator, 4,000 nodes | Before | After |
|---|---|---|
| Nodes that the driver's node sends heartbeats to | 3,999 | 127 |
| What one failure adds to the job, at 1,024 nodes (12 cases each of a node and a machine) | | at most 0.04 s more than without relays, but 1.0 s once |
| A first job when every first contact takes 0 to 1.5 s (256 nodes) | 5.9 s | **7.7 s** |

### How it is checked

Simulator seeds from 2,000,000,000 use small grids, and scripted tests stage the failures below on 100 simulated nodes.
We planted bugs to see what the seeds can find.

| Planted | Seeds that failed |
|---|---|
| A relay drops the news of a death | 201 of 1,000 |
| A dead relay is still used | 1 of 1,000 |
| A relay never says that it cannot reach the far node; a node never connects directly | **0 of 6,000** each; a scripted test catches both |

## Wrong guesses

**Every fallback amplified the failure that it was meant for,** because the way round a slow node is more traffic to
that node. We met that five times.

| What happened | What we changed |
|---|---|
| A node was late for 2 s, both relays reported that, and the report was remembered for 30 s. Every node then connected to it. | A relay also reports when the node is back, and short delays do not add up. A node that many others are monitoring is connected to after 7 s, and not 3 s. |
| Each join changed the grid, and former relays then needed relays of their own. Nodes had 54 connections each after 4,000 had joined. | A relay is reached directly for as long as it is monitored, which left 8 connections. |
| A reducer that ran for over a tick registered its refs with 400 owners, which tripled the messages. | A worker that borrows from many owners waits 10 s before it registers. On 400 local nodes of a busy machine, the shuffle of puts went from 20 to 12 s, and suspicions from 2,689 to 193. |
| One suspect owner failed a `get`, which then read all 2,000 pieces again. | A `get` waits for a suspect owner. |
| Each of hundreds of channels probed twice a second once its answer was late. | Relayed probes were limited to one in 2.5 s, and packets with no messages are held for 0.1 s so that they share a write. |

Relays also uncovered two older bugs. With ten nodes to a core, one worker in 400 would fall silent for 15 s although
its node was healthy. We first guessed that probes were queued behind data in the network, but the queues held 3 MB at
most. We then guessed that the worker got no CPU, but it was asleep. Counting the frames in each direction showed two
causes in the node's task that serves the worker's socket.

- **The task never wrote** (ac96215). Tokio lets a task do 128 operations in a turn. Taking frames from a long queue
  used them all, so the socket's turn never came.
- **The task read one frame in each turn** (5964a4e), because a read stops at each attached payload. Meanwhile each of a
  hundred other connections brought 64 KiB.

We also tried having a node answer probes for a worker that is busy serving reads. That doubled the answers and the job
still failed, so it was left out, and has no commit.

## Measuring it again

```sh
cargo test --profile checked -p treadle-sim --lib borrowing
cargo run --profile checked -p treadle-sim -- search 6000 --from 2000000000
make check-promises NODES=72    # as root
```
