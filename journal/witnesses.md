# A node accuses only those that it answers for

## The problem

A tenth of 400 one-core machines vanished in a heavy night. For the next 170 s the mean node sent about 900 packets a second with little data, and seven jobs never ended.

| Counted in that run | |
|---|---|
| Listings of living nodes as silent | 1,442, of 355 different nodes |
| Those that six nodes made | 1,283 |
| Nodes that dropped heartbeats, because their core loops were stuck | 21 |
| Suspicions at the median node; at the worst | 111; 1,401 |

So a few nodes were overloaded, and most were not. Their overload had another cause: a large job's driver moved to one after another, and brought a flood of reports with it.
But [trust in a crowd](background-packets.md) spread it, in two ways.

1. Three suspicions ended a node's own trust. An overloaded node thus began to probe all its co-holders, failed, and listed them all.
2. Any three listings in 4 s ended *every* node's trust, for as long as listings went on. Each node then probed each co-holder every 2 s.

That rule existed for one case: a holder that is lost with all its gossip neighbours and its owner, so that nobody watches it.

## The options

| Option | Why not |
|---|---|
| Count only listings that stay unrefuted for a second | The hidden holder's repair was due at 29.5 s, so there was no second to spare. Nodes that are really stuck do not refute either. |
| Keep the sweep of all co-holders, but spread it over 8 s | Still 45 probes a second from each of 400 nodes whenever three stall, and every link stays warm, which a tunnel charges for. |
| Have a node list nobody unless most of its neighbours answer | A node in trouble replaces its neighbours with those that answer, so it soon passes. The survivors of a lost machine would fail. |
| Ration listings | Bounds the listings, but three in 4 s from the whole cluster are enough. |
| **Share the sweep out** | Chosen. Only this was built. |

## The choice

These rules hold in a cluster of over 64 nodes (`witness.rs`). Giving up, and so every waiter's deadline, is unchanged: they concern what a node *publishes*, and whom it asks unbidden.

- A node's **wards** are the neighbours that chose it, those that it chose and that have answered, and those that it is calling. It doubts and lists only its wards and the nodes of their machines.
- It lists nobody unless it has been **well** for 2 s: its loop is punctual and some neighbour answers. After 60 s of silence anybody lists, since it may be the only survivor.
- Three doubts or listings in 8 s start a **roll call**. Each node asks the next three by id that are not in doubt, once, and at most every 2 s. It answers for those before the first that replies.
- A node that finds three of its own wards silent for 12 s asks each co-holder **once**, when somebody answers it again or 30 s later. It publishes nothing of that. Until then it counts no trusted copy as safe.

No gossip can cause the last, and the roll call costs three probes however large the cluster is. So no loop is left through which one node's trouble grows with the cluster.

The hidden holder is found sooner than before, because doubts start the search and listings need not. `protocol/timing` has the sums. Where several hidden holders follow each other in the roll, each three
take another round. That is likely only if most of the cluster is lost, and then nearly every survivor has three silent wards.

## The numbers

These are 120 nodes in lockstep that all hold each other's stripes. A tenth vanish. From 40 s later, three at a time reach only a quarter of the others, for a minute. The model charges no CPU for a packet, so it shows the spreading and not the collapse.

| | Before | Now |
|---|---|---|
| Listings by the overloaded nodes; by all others | 472; 257 | 73; 13 |
| Background packets a second from a healthy node, in the worst 10 s of that minute; when calm | 145; 27 | 77; 27 |
| Its probes and replies among those | 71 | 21 |
| Its probes and replies a second in the first 20 s of the wave | 45 | 28 |
| Peers suspected by a node whose network stalls for 9 s | 126 | 53 |

The old figures grow with the cluster. Of the new, only the packets for each node that is really lost do. On 400 machines, a night with a tenth lost dropped 456 heartbeats where it had dropped 114,000, but that run had the cures for the overload too,
and an earlier form of these rules.

## What failed

Each step is on 70 simulated nodes, of which three reach only a quarter of the others for 30 s.

| The overloaded three may list | Listings |
|---|---|
| Their neighbours, and whoever is in doubt | 57. Each could not settle the doubts that the other two had published. |
| Only their wards, and no neighbour that they chose and that never answered | 47. A roll call slid on until three successors had answered. |
| The same, and the first successor to answer takes over | 38 |

## Five seconds or eight

A peer that is silent only to the node that awaits it is suspect after 8 s in a crowd, where it took up to 5 before there were crowds. We built the 5 s (fc82871e), and did not keep it.
A peer is asked every 2 s, and a silence may begin just before a question or just after an answer. So to suspect every silence of 5 s is to suspect some of 3 s, and the test in which a peer's packets are held up for
4 s failed. Having both needs a probe every half second, which is the traffic that crowds removed.

What the 3 s cost: in a partition between two nodes that no neighbour sees, new work avoids the peer, idempotent tasks are repeated and the search for a relay begins that much later. No error comes sooner or later for it.

## A bug on the way

A cluster was taken for large when its *gossip* had over 64 entries. Since each node gossips the size of its disk, that meant 33 nodes, where the 2 s of small clusters are promised up to 64. It now counts nodes.

## What is left

- Every co-holder still pings and searches for each lost node until it has vanished, after 30 s. That is most of the packets of a true wave.
- A machine that really stalls for over 4.5 s is suspected once by each co-holder. One such stall on 400 machines counts as about 400 suspicions.
- A node that is cut off still samples 24 others and their relays, to learn whether it is isolated.
