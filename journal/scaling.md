# The scaler is a client that remembers nothing that matters

## The problem

A cluster had the size that someone had given it. A job of ten minutes on two nodes stayed on two, and a cluster that was sized for
the night idled all day. A scaler usually lives on a head node and keeps a table of its machines. Treadle has no head node.

## The options

Only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| What is waiting? | The gossiped demands; the nodes' queues; a list from each owner | Demands have only CPUs, and only for many tasks. Nodes get just enough tasks to cover a round trip, and never see one that no node can run. So **each owner tells its node its queued classes**, when they have changed at a tick, and the node adds its own queue. |
| How does a restarted scaler know what is starting? | A state file; gossip; a third command that lists machines; predictable names | **Names.** A new machine gets the lowest number that nobody lists, so a successor asks for the same machines. The dead entries of the membership tell it which ones to stop. |
| What will a new node offer? | The same as the present nodes; start one and see; ask the user | The first is a guess that can cost 64 times too much, and the second doubles the time to grow. So **`--cpus` is required,** until a node has been seen. |
| How does Kubernetes remove the right pod? | Scale a StatefulSet; a Deployment with deletion costs; bare Pods | A StatefulSet removes only its last pod, and deletion costs are hints. **Bare Pods** are deleted by name. |
| When is a node spare? | It has been idle for a minute; some nodes have been idle throughout a minute | A trickle of tasks touches every node within a minute, so the first might never shrink. **The second.** |

The scaler's drains have no timeout, because an actor may reach a node between the look and the drain. It forgets a node only if gossip
calls it silent and the back end says that its machine has ended.

## The numbers

These are single runs of `bench/scaling.py`, on four cores of a busy machine. The job has 1,200 s of sleeping tasks, whose 300 MiB of results
cannot be recomputed. The scaler had its default times.

| A machine's start-up | Each task | 30 nodes after | The job | 2 nodes again, after the job | Machines started | Results |
|---|---|---|---|---|---|---|
| 10 s | 1 s | 14.6 s | 55 s | 64 s | 28 | right |
| 30 s | 0.05 s | 34.5 s | 78 s | 63 s | 28 | right |
| 5 s | 20 s | 9.3 s | 51 s | 63 s | 28 | right |

Without a scaler, an owner that has a backlog sends one more small message in each tick of 250 ms. Nothing is done for each task.

## Wrong guesses

- A run with 900 MB of results stayed at three nodes, and we took it for a hang. Two stores of 1 GiB would have been over `--fill`.
- The first machines could not join. The scaler gives them three addresses, and a node took a local cluster's key only if it was given one.
