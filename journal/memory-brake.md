# Growing workers are paused before the kernel can act

## The problem

A node [chooses one victim](out-of-memory.md) when its workers reach their limit, but it often lost the race to the kernel. That
was thought harmless, since the kernel kills workers first. Under Kubernetes [it kills the whole pod](bugs/hungry-job-killed-every-pod.md).

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A control group for the workers, or `memory.high` | A pod's control groups are read-only. |
| `RLIMIT_DATA` on each worker | It counts address space, so a large sparse array or a mapped object would fail although it fits. |
| A wider margin | A sample, a decision and a kill take tens of milliseconds on a busy machine, in which four workers fill a small pod. |
| A faster thread that kills at once | The others grow while the victim's pages are freed. It would also lose the choice of victim, and the victim's handover. |
| A CPU timer in each worker that checks what is left | It cannot be outrun by the scheduler, but misses subprocesses and long system calls, and puts a signal into users' code. |
| **A thread that only reads what is left, and stops the growing processes** | Chosen. |

## The choice

The thread sleeps for as long as the margin could not be reached, down to 0.1 ms while memory is falling. Within the margin it sends
`SIGSTOP` to each worker or descendant that has grown. Processes that are not growing run on, because an idle worker must run in
order to exit, and a process that someone else had stopped must not be resumed. The core then has time for its usual choice. If
memory stays short, one process goes on every 250 ms, largest first, since a victim may have objects to hand over.

## The measurements

Two nodes had 768 MiB and four CPUs each. Each kind of work ran in three rounds of eight tasks. The counts are kills by the kernel,
each of which would end a pod. Single runs, on a host with a load of 40 to 70 on 32 cores.

| Each task | d757a03a | Pauses alone | With the kills below |
|---|---|---|---|
| Fills an array of 40% of the machine | 6 | 0 | 0 |
| Leaks arrays of 16 MiB | 10 | 0 | 0 |
| The same, as an actor | 10 | 0 | 0 |
| Starts a subprocess that takes 40% | 8 | 0 | 0 |
| Fills four such arrays on four threads | 22 | 3, 2 | 1 |
| Reads a file of 40% in one call | not run | 6 | 1 |
| Maps 120% with `MAP_POPULATE` | 10 | 13, 14 | 0 |

## Wrong guesses

- We took `SIGSTOP` to stop anything. A read of a file and `MAP_POPULATE` look only for fatal signals. A process that has gone on
  growing since it was paused is now killed when three quarters of the margin are left. The table's last column was taken with
  half. In six more rounds with three quarters, the kernel killed two workers with four threads, and none of any other kind.
- The first version killed the largest paused process whenever a third of the margin was left after its turn. That killed a small,
  steady task for another node's memory, which `tests/operations/test_memory_limits.py` caught. It must now grow again first.
- The thread first stayed for the node's life, and broke the limit on an idle node's threads. It now ends with the node's work.

## What is left

This is still a race, though a far shorter one. The thread has no real-time priority, and work that fills memory on many threads can
use up the margin while the thread waits for a CPU. A driver or a submitted command in the node's container is not paused.

## Measuring it again

```sh
.venv/bin/pytest tests/faults/test_small_memory.py -k hungry
```
