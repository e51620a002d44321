# A shuffle on saturated one-core machines

## The problem

Ten one-core machines that run one main job are each busy for about 16 s, and they differ in speed by up to a factor of
two. The job took as long as the slowest machine, while the fastest stood idle for 40% of the time. Other analysts' small
tasks had a p99 of 375 ms, where the limit is 250.

We traced every placement and result at the owners, and read each thread's CPU time and run-queue time from `/proc`. A
profile of a slow machine gave 40% to the kernel's first touch of fresh pages, at about 28 µs a page, 25% to the virtual
network, 15% to the worker, and 1% to encryption. The fresh pages hold the stripes that the machine's reducers will read, so
[fresh-pages.md](fresh-pages.md) had left none to save. The time that could be saved was in waiting.

1. **Idle nodes took reducers from the slowest node.** That node then had to send each reducer's 4 MB, which cost it more
   than running the reducer would have. It ended 100 reducers a second by itself, and 60 with the others' help.
2. **The slowest node went on running maps.** Its bulk thread ran for 3.3 s and waited for the core for 15.8 s, behind its
   own worker. Every other node's results waited for that thread.
3. **Every small task that took over 300 ms had been sent to a node with no worker for its job.** Starting one there took
   0.3 to 1.1 s. A task left its warm worker if it came within a millisecond of another, if it had waited for 100 ms, or if its
   function no longer counted as short. Seven runs in a row that each waited for one turn of another thread were enough for that.
4. **The daemon's main thread copied each large result** out of the worker's arena, into fresh pages. That took 20 ms of CPU
   time, and four times as long on the clock, and small tasks waited behind it.

## The options

The table shows one job of 2,000 x 2,000 on the same ten machines, with small tasks from nine of them. The variants were run in turn,
each on new nodes, from one build with switches. These runs' answers were not checked.

| Variant | The job, seconds | Its reduce stage | Least and most busy machine | Small tasks' p99, ms |
|---|---|---|---|---|
| Idle nodes take reducers | 20.9 | 5.2 | 11.4, 19.7 | 59 |
| A node keeps the reducers that it ends faster than it could send their inputs | 18.9, 18.2 | 3.0, 2.9 | 12.2, 18.3 | 57, 65 |
| **The same, and workers that return large results add 5 to their nice value** | 15.8, 16.1 | 2.6, 2.5 | 13.1, 16.6 | 55, 54 |
| The same with 10 | 16.6, 15.5 | 2.7, 2.6 | 13.5, 17.3 | 49, 58 |
| The same with 15 | 15.7 | 2.6 | 15.0, 16.9 | 64 |

The changes for small tasks were measured on six machines, with about 1,000 tasks in each run.

| Variant | p50, ms | p90 | p99 |
|---|---|---|---|
| As it was, by machine | 16 to 38 | 56 to 126 | over 570 on each |
| A trickle of short tasks stays with its warm workers | 8, 11 | 51, 56 | 165, 155 |
| The same, and another thread copies large results | 6, 8, 7 | 28, 31, 30 | 68, 314, 61 |
| **The same, and a disturbed run raises a function's estimate by little** (the ten machines above) | 6 to 9 | 29 to 36 | 49 to 65 |

## The choice

- **A node keeps its readers while some of them run in less time than sending their inputs would take.** Others take them after 2 s
  with no such reader. Nodes on one machine take each other's readers as before, because no network is in the way. In the runs
  above (777d889) the node also had to get through its readers at that pace, which one slow machine in 100 could not
  ([node-sets.md](node-sets.md)).
- **Only a worker that has returned 1 MiB lowers its priority.** Workers that run small tasks keep theirs. Raising the
  daemon's priority instead would need privileges.
- **Short tasks are a trickle while they would keep one worker busy for a tenth of the time,** in bursts of up to 16 ms of work. A
  trickle waits for its warm workers for about as long as a new worker would take to start, which the owner
  estimates from the delays that it sees. This replaced two rules, about the gap between tasks and the length of a queue.

**The price.** A function that was short and turns long has up to 16 of its tasks wait for 100 to 350 ms before they spread. On a machine that
other programs keep busy, a worker with large results gets a third of its former share. On 32 local nodes, `micro.py` ran 241,000 empty tasks
a second from one driver (233,000 to 256,000 in three runs), against 270,000 (259,000 to 284,000) before these changes.

The rule for short tasks was then narrowed twice. A node stops keeping its tasks once their stream proves to be dense (7ed2c37), and only a
driver's tasks wait for warm workers (854e56d). Afterwards empty tasks were as fast as before, although the runs were too noisy to show which
change did it ([everyday-operations](runs/everyday-operations.md)). The small tasks' p99 has not been measured on separate machines since.

## Wrong guesses

- Huge pages, TCP's `cubic`, writes of 1 MB, and spilling to another disk each changed nothing that single runs could show.
  Without early spills, machines were busy for about 0.5 s longer.
- We first gave a node's readers away as soon as one of them took longer than sending its inputs. One hot reducer was enough, and
  once the others had begun to take readers, the node was too busy sending to win them back.

## Measuring it again

Run `troubled` of [bench/night](../bench/night/README.md) with `--jobs 1` on ten one-core machines.
