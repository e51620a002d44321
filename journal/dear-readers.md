# A reader that is dear to move waits for a suspect node

## The problem

In a [stormy night on 400 machines](runs/nights-with-profiles.md), five of the eight middle jobs were unfinished at 220 s, while the mean machine was half idle.
One of them had workers on 329 nodes. The thirty nodes that held its data each sent 60 to 95 MiB/s to the end of the run, and ran almost nothing themselves.
A reader of that job takes about 0.2 s where its 64 MB are, and costs over a second of another machine's core anywhere else.

That job's node had suspected 214 peers, of which 40 were lost. A suspect node has no slots, and the tasks that were queued for a node with no slots went to any node at all.
They never came back. So one false suspicion sent a sink's whole share over the network, which made more nodes late. This is from the counts and the code: no trace of that run shows the queues.

## The options

| Option | Outcome |
|---|---|
| Let readers leave a node no faster than it could send their inputs | Not built. The rate is a guess of 100 MB/s, so a node that is really stuck would keep its readers ten times too long on a fast network. |
| Have every reader wait until its node is given up on | Not built. A lone main job of 3 s would wait 15 s for a dead node, where its readers move in well under a second. |
| Queue moved readers for their node again once it answers | Not built. Hundreds of idle nodes take them in the first round. |
| **Only readers whose inputs take 250 ms to send wait** | Chosen. |

## The choice

Such a reader is queued for its node even while that is suspect, and stays there. It leaves when the node is given up on, or has finished nothing for as long as sending
all its readers' inputs would take, and at most 20 s. A node that is really lost therefore delays a large job's readers by about 12 s more than before.

It was run only together with the cures for [the detector](background-packets.md), [joiners](catching-up.md) and [the driver](large-stages.md), so its gain by itself is not known.
In that run the three middle jobs whose counts we read kept their readers on 22 to 30 nodes, apart from one moment in which 188 readers of a lost sink were shared out. 451d3025 has those counters.

## Wrong guesses

- We blamed the repairs for a pause of 35 s in the largest job's maps. Its results had been saved, and its resumed driver's machine was too busy to take them in.
- We first took a node that stalled for one that had been asked for a hot reader's inputs. It was the node to which the largest driver had just moved.
