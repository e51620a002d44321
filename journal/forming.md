# A crowd joins through sponsors, and the vanished go dormant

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
| With no comparing of the facts about ids (an experiment) | 5.6 | 3,100; 17,800 | 25; 266 |
| Sponsors, and the facts compared once the crowd has arrived | 4.6 | 6,300; 21,900 | 58; 281 |
| The same, after one node had joined and left | **unformed at 25** | 141,600; 213,900 | 1,998; 1,867 |
| **And batches of arrivals, crowded neighbours and the rule for catching up** (5080eccd) | 3.1 | 4,000; 17,500 | 56; 298 |
| The same, after one node had joined and left | 2.7 | 4,000; 14,300 | 61; 301 |

The batches and the crowded neighbours were not measured apart. Our guess was that the first node was the limit. It was the least of four causes.

1. **One failure made everybody ask everybody.** A newcomer caught up whenever any member was listed as dead or silent. So the
   first `up` that timed out, and stopped its nodes, had each later newcomer question every member. That caused more timeouts,
   and each death began every round afresh. Now a loss counts only once a replica or a driver is listed.
2. **The grid moves with every newcomer.** A message to a far node goes through a relay, and the relays change whenever the
   number of members does. Each comparison of facts therefore opened two links, with their heartbeats.
   It now waits while a crowd is arriving, unless a job or a drain needs the facts.
3. **Gossip woke every node 20 times a second for each neighbour,** for as long as nodes kept joining, which slowed the joins.
   Arrivals now go in batches a millisecond apart for each member, up to a second. Any other news still goes within 50 ms.
4. **The first nodes did work for everybody.** The first made two handshakes and sent two lists of all members for each newcomer.
   It now takes in eight a second, and names an earlier newcomer to each of the others. The earliest members were also
   everybody's gossip neighbours. One that nine have chosen now passes each later chooser on to an earlier one, two to each.
   So they form a tree, and no group of newcomers can end up knowing only each other.

Sponsors cost the first node one handshake for each newcomer, which no design avoids. We did not build a version that names any
member at random: when a crowd arrives there are no members yet, and newcomers would be passed from one busy node to the next.

### A wrong guess about links

A test allows the eighth node of 256 to open 39 links in 22 s of isolation, and with the new gossip it opened 40. We took those for its many neighbours,
and had newcomers choose among the later half of the members (223d7467). That made it 47. Most of the links are the sample that an isolated node
probes, and the relays for those probes, and each neighbour is one probe that needs no relay. An isolated node now chooses no new neighbours at random, since it
already looks for any node that answers. That makes it 39. A node that joined later opens over 50.

## On real machines

Only they could say whether 20 s is enough when each packet costs so much. **The first run was of an earlier build of the same ideas, whose code is lost.**
On one machine that build cost the median machine 3,200 packets and the first 12,400.

400 one-core machines started three nodes each in the same second. `up` returned after 5 s on the median machine and 6 s at the 90th percentile, with no error.
A driver on the first machine listed all 1,200 as alive **20 s after the start,** or 17 s by its own clock. That machine had sent 30,600 packets, and the
median one 369, so the first machine is still what takes the time. We did not watch the cluster settle.

**Today's code took [52 s](runs/nights-with-profiles.md#with-all-the-cures), in one run on another set, which had faulty machines.** The difference is not traced.

## A thousand nodes on one machine

| `treadle up --nodes` | 6351fa91 | That earlier build |
|---|---|---|
| 400: seconds; the nodes' CPU seconds | 21.4; 128 | 4.4; 26 |
| 1,000 | failed after 74 s | 13; 130 |

`up` now starts eight nodes a core at a time, each through the latest that has joined. It asks Python for its version once, and
asks each node for two counts where it fetched the membership. **The aim of 4 s for 1,000 is missed.** Under that load a node took
30 ms of CPU to start even in a cluster of 20, which is the whole budget, and then 4 ms a second to idle.

## The vanished

A silent node stayed watched for the hour until it expired. Each watcher probed it twice a second, dialled it, searched for a path
to it, and ticked at the busy rate. Every replacement watched all the silent nodes too, in order to catch up.

A node that is listed as silent, and has made no round trip for 30 s, has now *vanished* (`node/cluster/dormancy.rs`). Every 10 s a watcher looks for one of those for 2 s, with
probes and a search for a relay. The others are *dormant*: the router drops their frames, and they keep no timer punctual. The one that was lost last is still pinged.

That alone passed a simulation of 25 nodes, and then **100 real ones still used 4.4 times the CPU** after 60 replacements. With a grid, the search revived itself. A relay's
heartbeats counted as the vanished node's own, each relay began to watch whomever it was asked about, and the sample that tests for isolation then drew more of the
vanished. Now only a round trip counts, and relays, samples and new neighbours pass over nodes that are listed as silent.
The same 100 then used **1.29 times** the CPU of a new cluster, and 91 packets a second each against 69, in one run on a busy machine.

No deadline depends on this, since a dormant node has been given up on and stays so. The price is in the return. A ping that is
answered, or any frame, wakes all of a watcher's dormant nodes, so a healed partition is noticed as soon as before. But a proof
of death by dialling waits for that node's turn, and so does a partition that heals only between other pairs. A node that reaches no other machine keeps looking for all of them.

This is the second version. The code of the first is lost. It dialled one node every 5 s and pinged four, and an idle cluster of 100 then used 0.89 and 1.22 times
the CPU of a new one, in two runs. At first its pings took turns too, and after many losses they would have missed a partition's end.

## The addresses in `--join`

A node goes on dialling the listed nodes until each has answered, so that two which start together do not form a cluster of their own.
It takes in eight newcomers a second, and sends the others to those that came just before them.

## What is left

Newcomers to a cluster that has stored data must each still hear from every member. With `--stored 1`, 100 machines had not
finished after 30 s and 70,000 packets each. The cure is one question for many newcomers, as the voters' usher asks it.

## Measuring it again

```sh
sudo python bench/forming.py machines --machines 100
python bench/forming.py local
sudo python bench/forming.py vanished
```
