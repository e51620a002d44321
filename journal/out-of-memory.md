# Running out of memory has one victim

## The problem

A node left its workers' memory to the kernel. In a control group with a limit, the kernel killed a leaking task four
times, once for each attempt, and killed an actor that had done nothing wrong. The user read "signal 9", with the advice
to allow more attempts.

## The options

Only the chosen design was built. The others were rejected by argument, and have no numbers.

| Option | Why not |
|---|---|
| A control group for each worker | A node seldom has the right to make one. The kernel would still choose the moment, and would know nothing of jobs or retries. |
| `RLIMIT_AS` in each worker | It limits address space, which mapped objects and allocators' arenas fill without using memory. One task could not use what the others leave idle. |
| Kill when the machine is 95% full | Every node on the machine sees the same shortage at the same moment, so one leak would have a victim on each node. |
| Let the owner retry a killed task | The owner cannot keep the node's other tasks away, and would need a second count of retries. |
| Empty the whole node for each retry | A job that is within its share would wait for as long as another job's task runs. |

## The choice

- **The margin grows with a node's own use.** A node's workers may use 15/16 of what they use now plus what is still
  free. Of several nodes in one control group, the node with the leak therefore reaches its limit first, and the nodes
  need not talk to each other.
- **The daemon measures, and the core decides** (`node/executor/memory_monitor.rs`). The daemon reads `statm`, whose cost
  does not depend on a process's size. That file counts a page once for each fork that shares it, so a sample that would
  kill is taken again from `smaps_rollup`. The pause between samples is the time in which the headroom could be used up,
  from 10 ms to 1 s. A node without tasks or actors takes no samples.
- **A victim's memory counts as free from the moment of the choice.** A dying process shows no memory in `/proc` before
  the kernel has freed its pages, and a monitor that believed the sample would kill a second worker.
- **Tasks go before actors, unless an actor is growing fastest.** Size alone would blame an actor that holds a model.
- **The node retries the victim itself** (`scheduler/solo_retries.rs`), as the same attempt, so the owner does not change
  and no retry is spent. The task waits only for the tasks whose memory mattered, so a small task that never ends cannot
  block it.

## Wrong guesses

Every sample over the limit was at first taken again from `smaps_rollup`, and the next pause was four times that sample's
cost. The file takes about 60 ms for each GiB. With four leaks at once, each kill therefore left the other leaks 150 to
290 ms in which to grow, and the last reached 3,207 MiB under a limit of 600 MiB. We first blamed a busy machine, and
counting CPU time in place of wall time did not help. The daemon now reuses the difference between the two counts. In 45
leaks on two such nodes with a busy machine, the largest then reached 619 MiB.

## Kills that are retried without end

Daft runs its tasks in actors, and answers an actor's death by sending the task to a new one. A task that fitted nowhere was killed 36 times in 150 s,
and nothing said why. `max_task_retries=-1` did the same.

| Option | Why not |
|---|---|
| Raise `OutOfMemoryError` at the first kill | An actor that leaks is cured by its restart, and such jobs finish today. |
| Count the kills of one call | A library's retry is a new call. |
| Count them by arguments | A library may put new ids in each try. |
| Count all the kills of a method | A long job with a slow leak would fail in the end, and so would a hundred actors that are killed once, together. |
| **Count the kills of a method since it last returned, and only of calls that were made after the last** | Chosen, with the count for each call beside it (`owner/tasks/memory_kills.rs`). Other work ends sooner or later, so the fourth kill comes. |

"After the last" was first judged by serials. A process reserves those in blocks, so Daft's kills never counted.

## What is left

A worker can outrun the samples if it allocates more than the margin within 10 ms. The node does not learn a function's
size, so a job whose tasks fit only one at a time is killed and retried over and over until it sets `memory=`.

## Measuring it again

```sh
.venv/bin/pytest tests/scheduling/test_out_of_memory.py tests/operations/test_memory_limits.py
```
