# A node believes its own evidence over gossip

> [routing-around-partitions.md](routing-around-partitions.md) replaced this with one router for all traffic.

## The problem

The [black-box check](runs/black-box-check.md) partitioned one node of 72 from all the others but one. A driver on that
last node had an actor on the partitioned node, and the actor went on answering. Yet `nodes()` called the partitioned
node dead after 17 s, in three trials of three. A task that was tied to that node would have failed for good.

With five nodes this never happened. A node hears of an accusation from its three gossip neighbours, and among five
nodes one of those is the node that it can still reach.

## The options

**Refute the accusation for everyone** (ed91e5d). Whoever monitors an accused node tells it of the accusation. The
accused node raises its incarnation number, and that spreads by gossip. This is what SWIM does, and what a small cluster
did anyway. It passed the check. An independent review then measured its other effects.

| | Before | Refuted for everyone |
|---|---|---|
| 72 nodes, 25 s into the partition: three other nodes each spread 150 tasks with no retries | all succeed, in about 1 s | **one `NodeDiedError` each, after 15.6 s** |
| Simulated: 1,000 nodes watch one that loses one neighbour. New links | 1 | 96 |
| Simulated: 400 nodes, 3% of pairs partitioned. Healthy nodes that one node gives up on | 0 | 2 |
| Simulated: the accused is then cut off entirely | stays silent | still listed alive after 120 s |

The extra links could have been avoided, by leaving far nodes to their [relays](relays.md). The first and last rows
could not, because they follow from the design. The accusation was true for 70 nodes of 71, and refuting it made each of
them learn that again at its own cost.

**Override the gossip locally** (dda6c34). A node tells its own processes which accused nodes still answer it, and they
treat those nodes as alive.

## The choice

We chose the local override. No message crosses the network, so everyone else sees what they saw before. The check's
three trials pass with it too.

## Wrong guesses

- We guessed that a false report needs a correction at its source. The report was not false. It was only untrue for one
  observer.
- A node allows its peers 4 s in place of 2 s when eight or more are late together, since the trouble is then more
  likely its own. But we counted processes as peers, so three nodes with a few workers each were enough. The check found
  that an actor was then sent to a node that had been silent for over 2 s. Since e15f982, late peers are counted by
  their nodes. In a scripted trial with twelve owners behind a partition, the last actor was sent across it after 3.5 to
  3.8 s before the change (four runs), and after 1.5 to 1.9 s since (seven runs). Of four runs with no such owners, one
  took 2.5 s, beside a heavy load. We did not explain that run.

## Measuring it again

The check injects this partition at the end of each run of 200 s or more. The review's own measurements have no script
in the repository.

```sh
make check-promises NODES=72 DURATION=800    # as root
```
