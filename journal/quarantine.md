# A node decides when it may risk the work of a lost node

## The problem

A task may be what brought its node down. If its retries take two more nodes at once, both copies of some object go. At b26e5de2 each owner therefore gave such work
one more node every 5 s, through one gate for the whole cluster. That failed in both directions.

| What was seen | Why |
|---|---|
| One lost task started again after 81 s among 20 nodes, and after 293 s among 100, beside idle nodes. | A step was spent on each node that was *sent* the task, although the node was busy and never started it. |
| Forty jobs that lost a tenth of their machines took 56 to 61 s, against 29 s. | They all queued at the gate. |
| Six idempotent tasks that froze their nodes lost 4 of 168 objects. | The next node started them a second after the last was suspect, before it had replaced what they shared. And their attempts had no limit until a node was given up on. |

An owner knows neither when its task starts nor what a node has to lose. The node knows both.

## The options

| Option | Commit | Why not |
|---|---|---|
| Owners keep the pace | b26e5de2 | See above. |
| The same, but an owner first asks which nodes have room | Not built | In a busy cluster none has, and a task that waits in a queue starts at a time that its owner does not see. |
| Let every node follow a trial of 2 s | 10605b10 | Four tasks that killed their nodes after 3 s destroyed 17 to 28 of 160 saved results, in 6 of 6 runs. b26e5de2 lost none in 3. |
| Give everything a third copy first | Not built | Among few nodes, all three can be on nodes that take the work. |
| **The node holds the work until it is safe** | | Chosen. |

## The choice

| Rule | Where | What it ends |
|---|---|---|
| All owners fill nodes in one order, with their own busy nodes last. | `owner/placement/quarantine.rs` | Work that fits on one node takes only that one, however late it strikes. |
| The work gets its slot, worker and inputs as usual, and is then held. | `node/quarantine.rs` | A busy node costs a recall, not a step. |
| The node first copies its last copies of what cannot be computed again, with no allowance. | `RepairPlanner::is_endangered` | Its death then loses nothing. |
| Each lost node's work has one trial of 2 s. The node on trial reports its own survival. | `node/quarantine_gate.rs` | No loss waits for another, and nothing waits for the failure detector. |
| After a failed trial or a second loss, work takes turns of 5 s, one in the cluster. | The same | Deadly work takes nodes no faster than they can be repaired. |
| A node that holds what cannot be computed again always takes a turn. | The same | That loss. Where every node holds such data, long tasks again reach one more node every 5 s. |
| A task has no more attempts at once than it has retries for. | `owner/tasks/speculation.rs` | An idempotent task takes as many nodes as any other, at most. |

## What it gains

These are single runs on one very busy machine, with a node for each CPU. The old figures are from another day.

| | b26e5de2 | Now |
|---|---|---|
| A killed node's task starts again, with 15 of 19 nodes busy | 81 s | under 1 s |
| The same with 79 of 99, for a task and for an actor | 293 s and 267 s | under 1 s |
| Forty jobs of 29 s lose a tenth of 100 machines | 56 to 61 s | 41 s |

Nine of those forty jobs still get an error that is not final, as before. Their lost results take 5 s to compute, and may not be started for 15 of the 20 s that a reader waits.

## What no design can have

Work that strikes only after running for some time cannot be told from healthy work until then. If it needs three nodes and must start within 5 s, it is on three nodes when it strikes.
A system can give up that limit, as b26e5de2 did, but no pace is safe either: tasks that all strike at noon take every node that has been given one by then.
So the limit is kept wherever all data can be computed again, the manual says what remains, and such work takes turns from its second loss on.

The same goes for a wave. Its lost nodes' trials run side by side, so work that caused the wave can cause one more of that size. Among holders of irreplaceable data it is a third of that size.

Reading found three more ways for two holders to strike together, none of which has been run: both have outlived an innocent retry of the same loss; the gate's keeper
changes during a turn; or a node becomes a holder while it runs the work. The turns also cost time: long retries on 16 holders start over 75 s.

## How to measure it again

```sh
cargo test --profile checked -p treadle-sim --test staged_faults quarantine
.venv/bin/pytest tests/faults/test_deadly_tasks.py tests/fixed_issues -k 'deadly or freeze_one or quarantine'
```
