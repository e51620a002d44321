# A placement group is a set of reservations under its creator's lease

## The problem

Three XGBoost trainings of four ranks, whose shards arrived a second apart, had not finished after 45 s on eight CPUs: each held some of the CPUs
that the others needed. Ray's Tune and Train also put every trial and every training in a group. Ray places groups at its head, and there is
[none here](no-head-node.md).

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| An idle actor for each bundle, in Python | Two groups deadlock as their tasks did, and each bundle costs a process. |
| Take the nodes in the order of their ids, and wait at each | No deadlock among groups. But a group holds its first nodes for ever while an actor has the last, and the waits add up. |
| Ask all nodes, let go if one refuses, and try again after a random time | A node with a queue of tasks is never free at the moment of asking, so a group starves. |
| The same, and the group that has waited longest goes first | Machines share no clock. An age that is fixed when a round begins lets two groups displace each other at every round trip. |
| **Ask all nodes. A node sets aside what comes free while the claim can expect to fit. Tickets order the groups.** | Chosen. |

## The choice

- **Seniority is a ticket, as in Lamport's bakery.** A group that is refused takes a number above all that its creator has heard of. A claim may wait for
  what a junior has claimed, and is refused for what a senior has. That is the wait-die rule of databases, so there is no cycle.
- **What may be waited for is decided as [for a large task](reservations.md):** whatever has been held for less than half as long as the group has waited.
  Creator and node compute that from the same report, so a creator asks only when it would be allowed to wait.
- **A creator knows nothing of a node until that fails to grant a claim.** The usual group therefore costs one round trip, and a cluster with no pending group
  no traffic but the leases. A creator with a pending group then hears from those nodes at each tick, and at once when a bundle or a process ends.
- **A bundle has slots of its own,** of the same type as the node's, so fractions of GPUs and the lending of a blocked task's CPUs need no second version.
- **The bundle is part of a task's `Resources`.** Queues, scheduling classes, the signal that a node is busy and the recall of tasks were all keyed by those already.
  A task outside any group pays one byte for each batch.
- **A bundle that ends is dissolved.** What runs in it keeps its resources as an ordinary grant. One step thus serves a removal, a drain and a bundle that was placed
  elsewhere during a pause, and [no GPU is free before its process has exited](exclusive-resources.md). In particular a pause does not kill an actor that may not be restarted.
- **`ready()` is a pending record of the caller's,** and not a task in the group as it once was in Ray. It needs no worker.

## What it gains

Groups created, awaited and removed in a second, with one bundle on each node, on four cores of a busy machine:

| | Treadle | Ray 2.61 |
|---|---|---|
| One node, one at a time | 5,269 | 234 |
| One node, 100 at a time | 27,022 | 300 |
| Four nodes, one at a time | 1,274 | 188 |
| Four nodes, 100 at a time | 8,865 | 151 |

In three more runs the ratios were 11 to 60, 36 to 106, 6 to 9, and 55 to 118. So one group at a time on four nodes misses the goal of ten times Ray's rate.

The three trainings now finish in 14 s, of which their shards take 7.

Of six planted bugs, the staged races caught four, and a test was added for a fifth. They still pass if a node does not give up its bundles at once
when it drains or when their creator dies.

## Wrong guesses

- A bundle could at first be used as soon as its node had granted it. But a withdrawal can still be on its way when the next round is granted elsewhere. Now it can be used only once committed.
- A lost result of a task whose group has been removed would have been lost for good. It is computed again outside the group.
- Adding up fractions of GPUs says that three bundles of 0.6 fit on two GPUs. The planner packs them as a node does.

## The cost

- While a large group waits behind work that turns out to be long, the rest of a node can idle for up to as long as the group had already waited.
- A silent creator's bundle with an actor that cannot be replaced is kept from other groups until its job ends.
- Two groups that have each lost a bundle keep their others, so each may wait for the other's, as in Ray.
- Unlike bundles are placed by a search that takes back at most 2,000 choices, so a very tight fit may be missed.

## Measuring it again

```sh
python bench/groups.py --engine treadle --nodes 4    # or --engine ray
cargo test --profile checked -p treadle-sim groups
cargo run --profile checked -p treadle-sim -- search 3000 --from 100000001000
```
