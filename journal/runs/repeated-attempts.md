# Trying to make a task run twice

A tester who wrote none of [the rule](../one-attempt.md) attacked it at b302ad32, on three real nodes and a very busy machine. Every task logged
its start and end. Each case was run once.

## What held

| Job | Faults | Result |
|---|---|---|
| Chains, `copies=1`, nested tasks whose workers exit, generators | Pauses of 4 to 14 s of a node, its daemon, its workers, the driver and the driver's node. Two pauses of 8.5 s in a row. Cuts of 10 s, each way and both, of a node and of the driver's. A stalled disk, a drain. Pauses of 20 s of the driver, and of all nodes. | No effect twice, and no repeat counted |
| `Pool`, `Executor`, Dask and joblib at once | Pauses of 8 to 12 s of a node, its workers, the driver and the driver's node | The same. After 19 s a `Pool` gave an error that is not final. |
| Nine generators: random or not, with backpressure, items of 3 MB, no retries, a worker's own, and a dynamic one | Pauses of 19 s of a node, its daemon and its workers. Two such pauses. Cuts of 25 s, each way and both. | Every stream was whole |
| A rerun that times out, and leaves an endless task four levels down, behind workers that exit, through an actor, or a generator | | One leftover, which ended with the result |
| Five jobs that d757a03a had recorded: succeeded, failed, submitted and stopped | | The same JSON and output, with `repeated` 0 |

## What broke

| | State |
|---|---|
| [Queued losers started when their node woke.](../bugs/queued-loser-started-after-a-pause.md) | Fixed |
| [A ref to a freed piece reran its task.](../bugs/ref-to-a-trimmed-piece-reran-its-task.md) | Fixed |
| [A cancelled generator skipped its `finally`.](../bugs/cancelled-generator-skipped-its-finally.md) | Fixed |
| [A loser's other threads run for a moment.](../bugs/losers-thread-writes-after-a-pause.md) | Open |
| A timed-out rerun's endless call to its own synchronous actor cannot be interrupted. There is only ever one. | Open |

A first batch of runs gave hangs and counts of 0. That was the tester's mistake: fleets in separate namespaces shared one `TREADLE_HOME`.

## The changed tests

| Change | Verdict |
|---|---|
| `test_superseded_attempts.py`, and the calls of an attempt that has lost | They demanded that a loser runs on. Rightly replaced. |
| Frozen workers, packet loss, the lockstep shuffles, the drills in `bench/faults.py` | As strict. Each keeps its limit when idempotent, and has a twin with 13 s more. |
| Slow machines, named actors, queue readers | They need a backup, so they are rightly idempotent. |
| All of `test_second_attempts.py` was idempotent | Weaker: six tests of reruns had lost the default. They now run both ways. |
| Two staged faults read from an actor | As strict, since a task's worker no longer outlives the silence. |
| `failing_seeds.rs` became `stranded.rs` | Those tests only expected failures, so no promise lost a check. Each of the six has a message of its own to fail with. That they stand for the ten seeds was not checked again. |
| The oracle's `has_lost_a_result` | Too weak, and tightened. A result in its owner's memory, or with no listed replica, had counted as lost, which excused any repeat of a saved small result. The clauses for whole disks, for a last replica and for freed pieces are sound. |
| `GeneratorOutOfReach` | A new exception, which now has [its argument](../bugs/pause-ended-a-generator.md). Any silence had excused it, and now only a long one does. |
| The oracle's `lineage` | Sound but loose. It compares a budget with all that was ever stored, and looks for the further copy only when no fault is recent. |

The oracle still adds up separate silences, and takes 5 s for a long one if there was any fault but a pause. So only the staged faults and
the real processes show that a short cut repeats nothing.
