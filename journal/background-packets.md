# A node with many peers pings only a few

## The problem

On one-core virtual machines any packet costs about 0.35 ms, at each end. A stage that pushed straight to 400 sinks
[collapsed](runs/where-the-time-goes.md): 120 packets for each MiB, 152,000 false suspicions and 135,000 hedges.

We first counted what a node sends. `treadle-sim night` now reports packets by purpose, without TCP's own acknowledgements.
This is the mean node of the quarter night on 100 modelled machines, where each has 99 peers. Both runs push stripe by stripe.

| Packets a second | At d9997d36 | Now | What removed them |
|---|---|---|---|
| Heartbeats and their answers | 254 | 21 | Co-holders are taken on trust, and awaited peers are pinged only when overdue |
| The detector's probes and replies | 37 | 4 | The same, and no probe of a peer that has just answered all it was asked |
| Channels' probes and their answers | 56 | 4 | They wait 2 s, not 0.5 |
| Acknowledgements between nodes | 88 | 32 | They wait 0.5 s for the reply, and a reply's waits 15 s for the next data |
| Gossip, tests of links, acknowledgements to processes | 9 | 10 | |
| **All background** | **445** | **69** | |
| Messages of jobs | 263 | 276 | |
| The modelled night, seconds | 134 | 122 | |

Each row has its own cause, so the rows are each change's own gain. The model ignores that a ping can stand for an answer, so it overstates the first row's 254 by up to a third.
The acknowledgements that remain are those of transfers that take over half a second, so they grow with the transfers in flight and not with the peers.

| 80 real nodes on one machine that hold each other's stripes, one run each | At d9997d36 | Now |
|---|---|---|
| The kernel's packets a second from the median node, with no task running | 322 | 37 |
| Seconds until most suspect a machine that has vanished | 2.3 | 4.1 |

**On real machines** this ran only together with outboxes and paced reads. The quarter night on 100 had no false suspicion. The heavy night on 400 sent about 25 datagrams a second
and gave up on nobody, but **it had 567 and 1,890 suspicions in two runs, where the aim was 20.** A few machines each suspected up to 250 peers, and most others suspected one to five.
We infer that those machines' networks stalled. Such a machine looks at all its co-holders. With every stage on all 400 machines there were 11,600.
Those machines' tunnel also sends a packet a second to each peer that was contacted lately, which no change here can remove.

## The options

These were weighed on paper. Only the choice was built.

| Alternative | Why not |
|---|---|
| Ping every peer, more slowly | That was the design. The rate cannot fall below one in 2 s, so 400 peers cost 200 pings a second and as many probes. |
| Take what a process waits for on trust too | A driver's node would send almost nothing. But a partition between it and one holder shows only when a message stalls, which may be long after the fault, and the deadlines have one second to spare. |
| Probe every 3 s in a crowd | A third fewer probes, but only half a second would be left to recover from a partition of 10 s. |
| Trust co-holders until they are listed as silent, with no new gossip | Repairs would be in time. But for 15 s each maker would find each lost sink by itself, while that batch held a place in flight. |
| Let anybody publish a doubt | One overloaded node would have everybody look at everybody. |
| A ring of watchers, or probes in rotation as in SWIM, for a node that is lost with its neighbours | A ring needs new links at each join, and a rotation gives no bound. A ring that exists only after a wave [came later](witnesses.md). |

## The choice

A node is *in a crowd* if its cluster has over 64 members and it has over 24 peers. Any other node behaves as before. In a crowd:

| The peer is | It is sent | It is suspect |
|---|---|---|
| A gossip neighbour, of which there are about six | Heartbeats and probes | After 2 s. The node then gossips a *doubt*. |
| Awaited by a process, a push or a fetch | A probe after 2 s without a round trip, and heartbeats once that is 1 s overdue | After 8 s |
| Only a co-holder, or one end of a relayed route that is heard | Nothing | Never |
| Either of the last two, and in doubt | Heartbeats and a probe, until one round trip | 2 s after the first heartbeat |

So a machine that stops is suspect everywhere after about 4.5 s, and a peer that only one node finds slow has 8 s. That covers a first contact, which these
machines can delay by seconds. For the same reason, a stall before a link's first heartbeat hardly counts against the link. A doubt needs no refutation, since each node settles it for itself.

## The proof

`protocol/timing` checks each sum, and `lockstep/crowds.rs` runs each case. The seeded simulator makes crowds of four peers in the plans that have a grid.

1. **Waiters.** Whatever a process waits for is still probed every 2 s, over the route that messages take, and given up on 15 s after its last
   round trip. Only a round trip counts. So one-way partitions, and those that no neighbour sees, are found as before, and no deadline depends on gossip.
   A held acknowledgement can make a round trip seem 0.75 s newer than it is, and the latest deadline is 29 s.
2. **A partition of two nodes.** The search for a relay begins at 8 s, and has 7 s for a dial and four rounds, which take 5.
3. **Repairs.** A lost holder's neighbours list it as silent after 15 s. Each co-holder then watches it, if no doubt has come first, and repairs once it is suspect too, within 8 s.
4. **A holder that is lost with all its neighbours,** of which it has at least three, is found by [a roll call](witnesses.md). This needs the survivors to see three of the losses. They do unless two nodes were all that
   joined the lost to the rest, which a random graph of this degree all but excludes. The owner's node also watches every holder, so this case matters only if that is lost too.
5. **A partition between two co-holders alone** is not noticed until one needs the other. It destroys no copy, so no repair is due.
6. **A node that is cut off** finds most of its neighbours late after 1 s, and then pings all whom it awaits, as before. It asks the rest once three neighbours have been silent for 12 s.
7. **The 100 ms.** Heartbeats are answered on their own thread as before. A node now gets about 12 a second, and one from each peer when it is put in doubt.

## Wrong guesses

- We took the detector's probes for the largest part. They were a twelfth, since any acknowledgement already stood in for one.
- A peer in doubt was first given a second to answer before it counted as late. A dead relay then held up reads for 4.8 s, where a test allows 4.
- A node whose neighbours were silent first watched all its co-holders at once. Overload looks the same, so we had it wait until it gave up on them. That [hid a lost machine](bugs/a-trusted-holder-hid-a-lost-machine.md). Three suspicions then sufficed, which [spread overload](witnesses.md).
- Neighbours that answered through a relay counted as answering. A nearly isolated node then waited 8 s before each search, and gave up on a healthy peer.
- Watching only the doubted makes the sample of local health look like isolation after a wave. The trusted count as answering there.

## After a wave on 400 machines, it did not stay quiet

At 5b1231aa any three listings in 4 s ended every node's trust, and a few overloaded nodes listed hundreds. [Witnesses](witnesses.md) has the counts and the cure. [Catching up](catching-up.md) says what overloaded them.

## What is left

A driver's node probes each node that its job uses every 2 s, unless the two have just exchanged something. That is up to 200 probes a second on 400 nodes, or four a second for each link
where they go through relays. Each other node answers one probe in 2 s for each such driver. A lost node is pinged and searched for by all its co-holders until it has [vanished](forming.md), after 30 s.

## Measuring it again

```sh
cargo run --profile checked -p treadle-sim -- night quarter 100
sudo python bench/crowd.py --nodes 80
```
