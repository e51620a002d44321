# Log: fixing what the check and the simulator had found

This follows [the last check](check-of-waves-and-resuming.md), and was written by whoever made the fixes, so it is no independent check.
The machine was shared, with a load of 60 to 200.

## What became of each finding

| Finding | Outcome |
|---|---|
| `init` in a short partition | [Fixed](../bugs/init-gave-up-in-a-short-partition.md) |
| A reused pid | The check now takes it for another process when its role changes. |
| 12048030115 | [Fixed](../bugs/refused-restoration-was-not-counted-as-a-commit.md) |
| 103000000067, 103048010071, 103048020457 | [Fixed](../bugs/task-waited-for-a-silent-groups-creator.md) |
| 103048000634 | [Fixed for small gets](../bugs/get-beside-a-slow-task-was-told-late.md) |
| 6048030089 | **The oracle.** It let a lost attempt's streamed input be freed, but did not let that attempt be told so. |
| 3048000568 | **The oracle.** The task was queued on a channel that had stalled, so no frame ever had it. Its owner cannot take it back, and fails it with its node. The oracle now counts such an attempt, if the task has no retry. |
| 7048000684, a late `get` on a slow link | Open. The seed had stopped showing it before any of these changes. |
| Answers 0.3 to 0.9 s late, on two CPUs after packet loss | Nothing was changed for it, and it was not seen again. |

The patient deadline is stricter: a task's request excuses its waiter only until that request ends, and not if the reader is merely dying. `shared_queue` no longer drops its errors.

## Tests that had failed once

Four runs at a time shared one core, under `nice`.

| Test | Failed | Outcome |
|---|---|---|
| The paused driver in `test_transient_losses` | 5 of 16, and then 0 of 18 | Tasks read from the driver *after* its SIGSTOP. The kernel gives that signal to one thread, and the link's thread answers until that one runs. Tests now wait for the stop. Our guess had been a second error after the thaw. |
| `test_node_sets_are_equal...` | 0 of 10 | Not explained. It took up to 49 s there, and gives each of its three steps 25 s. |
| `test_the_repetition_of_an_item...`, on two cores | 5 of 59 | It waited for a line that the repetition wrote after yielding a new item, which gets that attempt halted. The line now comes right after the read of the queue. |
| The frozen worker with a custom resource | 0 of 10 | Not explained. Its limit leaves under 4 s for a new worker and 20 tasks. |

Of three scripts of open bugs that raced, one bug is cured, and the others are now staged faults that always fail.

## The runs

| Checker | Seeds | Size | Failures |
|---|---|---|---|
| Check, 330 s on four cores | 50101 | 82,149 requests, 11 faults | None |
| Check, 480 s, after the last fix | 48220 | 107,967 requests, 16 faults | None |
| Simulator | 19 kinds | 6,580 seeds | 7550000367, [fixed](../bugs/timed-out-generators-rerun-was-interrupted.md) |
| Other searches | | | 203000000393 and 49038562, [fixed](../bugs/early-rerun-repeated-its-inputs-task.md). 205001000354, a late error in a storm, failed on no build that we had, and was not traced. |
| Simulator, after the last fix | 19 kinds | 4,590 seeds | 12051000263, which failed before too. Every node that a remote driver knew went within 2 s, and the one that joined had a new address. That is a known issue. |

## What was read and left

- **The four drains that never end.** Each needs a pending record to change its owner, or else drops work that was accepted.
- **A vanished node's objects.** [No fix can be complete](../bugs/objects-of-a-vanished-node-linger.md), and a slip in a partial one deletes saved data.
- **Timed tasks' workers.** Sharing a worker is unsafe even for a long timeout, since the thread that is left may create records which the kill would lose.
