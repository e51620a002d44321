# A crowd joins through sponsors, and the vanished go dormant

> Only the sponsors, dormancy, the changes to `up` and the wait before facts are compared are in the product. The rest is in 9db71498: the rule for
> catching up, the batches of arrivals and crowded neighbours. Its last change put one simulated node at 41 links, where a test allows 39,
> and there was no time to run the simulator again. **Every figure below for the new design is of that whole,** and the part by itself is not measured.

## The problem

At b26e5de2, 1,200 nodes on 400 one-core machines all joined through one address in the same second, and never formed a
cluster. After 220 s, 46 machines had given up, and on the others `treadle up` had not returned. One node on each machine
took 5 s. And an idle cluster of 100 used seven times the CPU once 60 machines had vanished and been replaced.

`bench/forming.py` reproduces both on one machine. Its machines are network namespaces, and the first has a fifth of a core.
The figures below are single runs of an optimised development build, on eight cores of a machine that was otherwise saturated.
Packets and connections count, since a real machine of that kind pays about 0.3 ms for a packet. The seconds do not.

## What forming cost

100 machines with three nodes each. Packets go both ways, and include 3 s after the last `up` returned.

| | Seconds | Packets: median machine; first | Connections: median; first |
|---|---|---|---|
| 6351fa91 | 16.5 | 27,700; 43,100 | 383; 586 |
| With no comparing of the facts about ids (an experiment, like the next three rows) | 5.6 | 3,100; 17,800 | 25; 266 |
| And sponsors, crowded neighbours and batches of arrivals | 3.4 | 2,400; 11,400 | 43; 271 |
| The same, after one node had joined and left | **unformed at 20** | 81,900; 81,800 | 1,328; 1,361 |
| And such a node makes nobody catch up | 3.4 | 2,700; 11,000 | 52; 284 |
| All of it, with the facts compared once the crowd has arrived | 2.5 | 3,200; 12,400 | 64; 297 |

Our guess was that the first node was the limit. It was the least of four causes.

1. **One failure made everybody ask everybody.** A newcomer caught up whenever any member was listed as dead or silent. So the
   first `up` that timed out, and stopped its nodes, had each later newcomer question every member. That caused more timeouts,
   and each death began every round afresh. Now a loss counts only once a replica or a driver is listed.
2. **The grid moves with every newcomer.** A message to a far node goes through a relay, and the relays change whenever the
   number of members does. Each comparison of facts, and each question, therefore opened two links, with their heartbeats.
   Both now wait while a crowd is arriving, unless a job or a drain needs the facts.
3. **Gossip woke every node 20 times a second for each neighbour,** for as long as nodes kept joining, which slowed the joins.
   Arrivals now go in batches a millisecond apart for each member, up to a second. Any other news still goes within 50 ms.
4. **The first nodes did work for everybody.** The first made two handshakes and sent two lists of all members for each newcomer.
   It now takes in eight a second, and names an earlier newcomer to each of the others. The earliest members were also
   everybody's gossip neighbours. One that nine have chosen now asks the later ones to choose again.

Sponsors cost the first node one handshake for each newcomer, which no design avoids. We did not build a version that names any
member at random: when a crowd arrives there are no members yet, and newcomers would be passed from one busy node to the next.

## On real machines

Only they could say whether 20 s is enough when each packet costs so much. In one run, 400 one-core machines started three nodes
each in the same second. `up` returned after 5 s on the median machine and 6 s at the 90th percentile, with no error. A driver on the
first machine listed all 1,200 as alive **20 s after the start,** or 17 s by its own clock. That machine had sent 30,600 packets, and the
median one 369, so the first machine is still what takes the time. We did not watch the cluster settle.
We suspect that most newcomers chose its nodes as neighbours, since they knew few others. A newcomer now takes two of its three from the
latest members, which has not been run on real machines.

## A thousand nodes on one machine

| `treadle up --nodes` | 6351fa91 | Now |
|---|---|---|
| 400: seconds; the nodes' CPU seconds | 21.4; 128 | 4.4; 26 |
| 1,000 | failed after 74 s | 13; 130 |

`up` now starts eight nodes a core at a time, each through the latest that has joined. It asks Python for its version once, and
asks each node for two counts where it fetched the membership. **The aim of 4 s for 1,000 is missed.** Under that load a node took
30 ms of CPU to start even in a cluster of 20, which is the whole budget, and then 4 ms a second to idle.

## The vanished

A silent node stayed watched for the hour until it expired. Each watcher probed it twice a second, dialled it, searched for a path
to it, and ticked at the busy rate. Every replacement watched all the silent nodes too, in order to catch up.

A node that is listed as silent, and has not been heard for 30 s, has now *vanished* (`node/cluster/dormancy.rs`). Every 10 s a watcher looks for one of those for 2 s, with
probes and a search for a relay. The others are *dormant*: the router drops their frames, and they keep no timer punctual. The two that were lost last are still pinged.
In the simulator, 25 idle nodes sent 28.5 packets a second each, and 26.4 after 15 machines had been replaced.

No deadline depends on this, since a dormant node has been given up on and stays so. The price is in the return. A ping that is
answered, or any frame, wakes all of a watcher's dormant nodes, so a healed partition is noticed as soon as before. But a proof
of death by dialling waits for that node's turn, and so does a partition that heals only between other pairs. A node that reaches no other machine keeps looking for all of them.

This is the second version. The code of the first is lost. It dialled one node every 5 s and pinged four, and an idle cluster of 100 then used 0.89 and 1.22 times
the CPU of a new one, in two runs. At first its pings took turns too, and after many losses they would have missed a partition's end.

## What is left

Newcomers to a cluster that has stored data must each still hear from every member. With `--stored 1`, 100 machines had not
finished after 30 s and 70,000 packets each. The cure is one question for many newcomers, as the voters' usher asks it.

## Measuring it again

```sh
sudo python bench/forming.py machines --machines 100
python bench/forming.py local
sudo python bench/forming.py vanished
```
