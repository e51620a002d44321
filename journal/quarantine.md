# While a lost node's work runs again, irreplaceable data keeps a copy away from it

## The problem

A task may be what brought its node down. If its retries take two more nodes at once, both copies of some object go. Two designs paced the
retries, so that each death would be repaired before the next. Pacing failed in both directions.

| What was seen | Where | Why |
|---|---|---|
| One lost task started again after 81 s among 20 nodes, and after 293 s among 100, beside idle nodes. | b26e5de2 | A step of 5 s was spent on each node that was *sent* the task, although the node was busy. |
| Forty jobs that lost a tenth of their machines took 56 to 61 s, against 29 s. | b26e5de2 | They all queued at one gate. |
| Four tasks that killed their nodes after 3 s destroyed 17 to 28 of 160 saved results, in 6 of 6 runs. | 10605b10 | The first node survived its trial of 2 s, and all the others followed. |
| Long retries on 16 holders of puts would start over 75 s. | 6351fa91 | Such holders took turns of 5 s. |

No pace is safe: tasks that all strike at noon take every node that has been given one by then. Each fix moved the guess, and cost innocent tasks more.

## The options

| Option | Commit | Why not |
|---|---|---|
| Owners keep a pace | b26e5de2 | See above. |
| One node tries the work for 2 s | 10605b10 | See above. |
| Holders of irreplaceable data take turns of 5 s | 6351fa91 | Work that strikes after 6 s still takes them together. |
| Two nodes that share such data never run retries at once | Not built | It is safe, but a restarted actor would block the other node for good, and so would retries that wait for each other. |
| Give everything a third copy first | Not built | It copies far too much, and all three can be on nodes that take the work. |
| Gossip which nodes run retries | Not built | Each start would be news to the whole cluster, and two nodes could still start before either had heard. |
| **Each node makes sure of a refuge, by asking its co-holders** | | Chosen. |

## The choice

A node is *exposed* while it runs such work. Each of its irreplaceable stripes then has a holder that is not, or every node holds it.

| Rule | Where | Why |
|---|---|---|
| All owners fill nodes in one order, with their own busy nodes last. | `owner/placement/quarantine.rs` | Work that fits on one node exposes only that one. |
| The work gets its slot, worker and inputs as usual, and is then held. | `node/quarantine.rs` | A busy node costs a recall, and nothing more. |
| The node asks its co-holders for pledges, and copies what has none. | `node/replicator/refuges.rs` | Usually only what it shared with the lost node lacks one, and that had to be copied anyway. |
| Of two nodes that both wait, the one with the earlier ticket is given the pledge. | The same | Pledges form no circle. Only the later node copies, and it stops if the earlier one's work ends first. |
| An exposed node's new results go to nodes that are not, as do all repairs of irreplaceable data. | `node/replicator/pusher.rs` | A retry may save something and strike at once. An exposed receiver turns such a push away, so stale knowledge costs only time. |
| A refuge neither gives up its spare replica nor drains before there is another. | `spares.rs`, `repair_planner.rs` | Those are Treadle's own acts. |
| The other nodes of the machine are exposed too. | `node/quarantine.rs` | A task that exhausts a machine takes them all. |
| An actor stays suspect for twice its earlier life, and at least 512 s. | `owner/placement/quarantine.rs` | If it did for good, every node of a spot cluster would be exposed in the end. Past that point it is doing what it has never done. |
| A task has no more attempts at once than it has retries for. | `owner/tasks/speculation.rs` | An idempotent task takes as many nodes as any other, at most. |

With k of N nodes exposed, about (k/N)² of the irreplaceable data gets a third copy, in room that nothing else needs. If all are exposed, it is copied to all.

## What it gains

These are single runs in the `quick` build, with 100 nodes on 32 cores that had a load of 70 to 400. The old figures are from another day.

| | b26e5de2 | Now |
|---|---|---|
| A killed node's task starts again, with a fifth of the nodes idle | 293 s | 0.9 s |
| The same for an actor | 267 s | 0.5 s |
| The last restart after a tenth have fallen silent | 112 s | 16 s |
| Forty jobs of 29 s lose a tenth | 56 to 61 s | 42 s |

## What it does not guard

The promises allow each of these losses, since every copy goes before a repair is due. No design can prevent the first two. The last two are choices.

**First attempts.** Before any node has died, a deadly task differs in nothing from another. To be safe from it, a system would have to keep a copy of everything
away from every task, on machines that run nothing. Two first attempts that strike together are therefore like any two machines that fail together, which two copies do not outlast.

**No room.** If no other node can take a copy, the work must either start without one or perhaps never. It starts, as it does when copying has made no headway for 15 s.
The data is then as safe as from any other failure of that node.

**Results that only seem to be recomputable.** A task that may be retried is taken to be deterministic, and only a rerun can show that it is not. To guard all such results,
each retry would wait for a tenth of its node's data after a wave, which in a heavy night is a gigabyte. So they are copied for 2 s at most, which covers a small job whole.

**Subtasks that were lost with their parent.** Their owner is gone, so nobody knows which of them ran on the lost node. Unmarked, four such subtasks destroyed both copies
in 3 of 3 runs. Now what suspect work submits is suspect too (`owner/tasks/suspect_children.rs`), within two bounds: until its function has returned once, and on 16 nodes.
Beyond those, subtasks are first attempts. None of the designs without bounds was built:

| Design | Why not |
|---|---|
| Mark every descendant | An innocent parent with a wide fan-out exposes all nodes, and all irreplaceable data goes to each. |
| And keep them to half of the machines | The retry takes twice as long, and subtasks that wait for each other may never all start. |
| The node names the functions that it runs to the parent's owner | A fan-out nearly always runs on its parent's node too, so this marks the same tasks. |
| Record each subtask's start on another machine | It is exact, but costs every nested task a message, and needs each task to know the machines of all its ancestors. |

## How to measure it again

```sh
python bench/recovery.py task actor tenth jobs    # as root
cargo test --profile checked -p treadle-sim --test staged_faults quarantine
.venv/bin/pytest tests/faults/test_deadly_tasks.py tests/fixed_issues -k 'deadly or freeze_one or quarantine or kill_their'
```
