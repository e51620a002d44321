# When a rumour and a node's own ears disagree

**The problem.** The [independent check](independent-check.md#ambushes-for-what-chance-seldom-met) cut one node of 72 from all but one. A driver on
that last node had an actor there, which went on answering, and yet `nodes()` called the node dead after 17 s, in three cuts of three. A task
tied to it would have failed for good. With five nodes it never happened: the accused hears of a rumour from its three neighbours in gossip,
and among five one of them is the node in reach.

## Two designs

**Refute it for everyone** (ed91e5d). Whoever watches an accused node tells it, and it answers with a new edition of its listing, which spreads.
This is SWIM's way, and what a small cluster does anyway. It passed the check. A review then measured what else it did.

| | Before | Refuted for everyone |
|---|---|---|
| 72 nodes, 25 s into the cut: three other nodes each spread 150 tasks with no retries | all succeed, in about 1 s | **one `NodeDiedError` each, after 15.6 s** |
| Simulated: 1,000 nodes watch one that loses one neighbour. New links | 1 | 96 |
| Simulated: 400 nodes, 3% of pairs cut. Healthy nodes that one node gives up on | 0 | 2 |
| Simulated: the accused is then cut off entirely | stays silent | still listed alive after 120 s |

The links could be avoided, by leaving far nodes to their crossings. The first and last rows could not: they are the design. The rumour was *true*
for 70 nodes of 71, and refuting it made each of them learn that again, at its own cost.

**Believe your own node** (dda6c34, `node/cluster/witness.rs`). Chosen. A node tells its own processes which accused nodes still answer it, and they
take those for alive. No message crosses the network, so everyone else sees what they saw before. The check's three cuts pass with it too.

Our wrong guess was that a false report needs a correction at its source. It was not false, only not ours.

## Late processes are not a crowd

A node allows its peers 4 s in place of 2 when eight or more are late together, since the trouble is then likelier its own. But peers are processes
as well as nodes, so three nodes with a few workers each were a crowd. They are now counted by their nodes. We came to it through
[finding l](independent-check.md#the-review-of-the-ambushes-and-the-check-of-ed91e5d). Staged with twelve owners on the far side of such a cut, the
last actor was sent across it after 3.5 to 3.8 s before (four runs), and after 1.5 to 1.9 s now (seven). Of four runs with no such owners, one
took 2.5 s, beside a heavy load. We did not explain that one.
