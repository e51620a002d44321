# A tester's pass over drains, `forget` and the scaler

The trials ran on real processes, from de560ba0 to 388524b6, on one machine whose load average was often over 100.

## What broke

| Trial | Outcome |
|---|---|
| A drained worker's call to a shared actor, with a late input | [The driver's calls hung.](../bugs/transferred-call-held-up-the-drivers-calls.md) Fixed. |
| Draining the nodes of a run that has no driver | [Nothing was adopted.](../bugs/drains-dropped-a-runs-ledger.md) Fixed: 40 of 40, from 2 nodes and from 12. |
| `forget` through a tunnel | [It ended a healthy node.](../bugs/healthy-node-was-forgotten-through-a-tunnel.md) Fixed. |
| Shrinking under a task that is tied to a node | [The task failed.](../bugs/scaler-removed-the-node-of-a-waiting-task.md) Fixed. |
| Shrinking with zones | [One zone was left.](../bugs/scaler-removed-the-second-zone.md) Fixed. |
| A back end that lists nothing (by reading) | [It was believed.](../bugs/scaler-believed-a-back-end-that-listed-nothing.md) Fixed while any of the pool's nodes answers. |
| The check's two violations of `ready_means_saved` | Both were the last acts of a worker, 5.1 and 5.3 s into a drain with a timeout of 5 s. [The first fix](../bugs/halted-task-saw-its-children-cancelled.md) covered the wait, but not the poll. Fixed. Twenty threads that polled every millisecond had not shown it. |
| A short deadline, and a command that ignores SIGTERM | [Late.](../bugs/short-deadline-is-missed-for-a-stubborn-command.md) Open. |

## What held

- A scaler with no delays was killed every 0 to 3 s for 100 s, and then two at once were. Its stop command was SIGKILL. The load had nested tasks, workers' puts and actors,
  and placement groups, with `copies=1` and `max_retries=0`. Over 199 orders to drain, each of 834 logged tasks ran once, and every value was right.
- Seventeen shapes of unstarted work on a drained worker (refs in puts, closures and results, a stream's item, other processes' objects, a restartable actor) each ran once, rightly.
- Deadlines with a full disk, a frozen worker, a frozen peer, both holders leaving, every node leaving, and 0 s. Each drain failed and said what it left. In the two runs
  where the loss was counted, it was the 50 and the 72 MiB that had been named. Two nodes that leave with the same object each name it.
- A cut-off node with an actor and an only copy was forgotten. Both were back in 1 s, and the node exited within 2 s of the healing. A driver on a forgotten node got a typed error.
- The scaler forgot a silent node that a mock of Slurm no longer listed. Shell syntax in a script's path and in another job's name stayed text.
- A job with `--retries` was restarted although the three other nodes that it began with had been drained.

Real Kubernetes, and the order of copies under too short a deadline, were not tried.

## The check, on 388524b6

- `--seconds 200 --seed 11 --only notice forget drain-owner`: five faults, no violation.
- `--seconds 330 --seed 4 --only kill-node power drain freeze-node partition rolling-restart`, at the lowest priority under a load of 150: six faults, no
  loss and no `ready_means_saved`, but **16 other violations, which were not traced.** Fourteen waits ended rightly but up to 19 s late, a restarted node was not
  listed as alive within 60 s, and one driver had no work from that node at the end.
- The same at normal priority, on four shared cores: seven faults, and four waits that were up to 22 s late. The busy machine may explain both runs, but that is not shown.

## Changed tests and promises

| Change | Verdict |
|---|---|
| `test_a_drain_keeps_an_ended_actors_tasks_for_a_node_that_is_restarting_or_has_no_cpus` waits for its line | Rightly replaced: the task may now run after the node has left. |
| Two known issues became tests | As strict. The page had dropped the cases that still wait, and lists them again. |
| The simulator ends a node that its deadline cuts short, and the workers that it reports as abandoned, as faults | Applies only to drains with a deadline, so nothing older is weaker. It does not check the amounts that are named. |
| The check's `notice` of 1 s counts as a kill | The same. The notice of 60 s is strict. |
| `forget`, and what a deadline leaves, count as destruction | Right: both are new, and are asked for. |
