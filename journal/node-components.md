# The node is a stack of components

## The problem

A review read the node as a new maintainer would, and found one large object that had been sliced into files. At
b6e33b2, `Node` had 59 fields and 395 methods in 55 files, and its folders formed a single cycle of dependencies. Every
method took the whole node, so no signature said what a function could change. That had three costs:

- A fetch that failed called into the scheduler on the same stack, and the scheduler could call back into the fetch.
- Each worklist had to be added by hand to `poll`, to its list of wake-up times and to `is_at_rest`. Each wake-up time
  was computed in the middle of the poll, so work that a later step created for an earlier step waited for the next event.
- Gossip, fetching, replication and dispatch could be tested only through a whole node, which in practice meant the
  simulator.

## The options

Only one design was built (3c3008a). The alternatives below were rejected on paper, and have no measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a component reach a higher one? | It queues a typed event, and the root routes the event as soon as the call returns. | A callback would keep the cycle and hide it behind a trait. |
| In what order are events routed? | The highest component goes first, which gives nearly the order of the old nested calls. | With the lowest first, a task could leave a frozen worker before the executor had heard that its inputs were streamed there. |
| How does the reader know which worker will run a task? | The executor tells it at each change, and an invariant compares the two. | A query from the reader to the executor is an upward call. |
| Who holds a result until it is committed? | The executor does, and the replicator only stores bytes. | In the replicator, every way of ending a task would need the replicator as an argument. |
| What may a component do to the cluster? | `Peers` lets it ask anything and watch endpoints, but not change a status. | A read-only view with deferred watches would change which target a push chooses next. |

## The choice

`node/mod.rs` lists the components in order, and a `layers.txt` in each folder holds them to that order. `Node` now has
11 fields and 29 methods in 4 files. `node/schedule.rs` declares every worklist and periodic step as a variant of one
of two enums. The compiler requires each worklist to say when it is due, and that is computed after all steps have run.

The price is length. The node grew from 13,200 lines to 18,300, through about 50 more unit tests, the invariants, comments
in whole sentences, and signatures that name what they use.

**Behaviour.** A seed does not replay to the same trace, because some effects are emitted in another order and the
simulator draws a random number for each. So we compared failure rates, on 3,000 seeds from each of the ranges that
start at 0, 1, 2, 3 and 7 billion, and on 60 seeds of an hour's silence. One of those 15,060 seeds failed before, and
none failed after, with the invariants checked after every poll. That difference is chance, and not a fix.

**Speed.** These are the medians and ranges of five alternating runs on 32 cores, with release builds. Every median is
inside the earlier range or better, except for actor calls, which are 4% lower.

| | b6e33b2 | 3c3008a |
|---|---|---|
| Main job on 32 nodes, times the floor | 3.60 (3.50 to 3.63) | 3.49 (3.38 to 3.68) |
| Tasks a second from one driver | 275,000 (264,000 to 327,000) | 295,000 (275,000 to 328,000) |
| Tasks a second from 16 owners | 472,000 (434,000 to 573,000) | 516,000 (417,000 to 566,000) |
| Task round trips a second | 6,500 (6,270 to 7,480) | 6,440 (5,140 to 7,350) |
| Hops of a chain a second | 8,530 (7,220 to 9,150) | 8,260 (7,450 to 8,740) |
| Actor calls a second | 382,000 (369,000 to 436,000) | 366,000 (323,000 to 425,000) |
| Actor round trips a second | 7,640 (5,690 to 8,760) | 6,710 (6,240 to 7,520) |

To follow that up, we measured the daemon's CPU time for each actor call, in seven alternating runs on a busy machine.
It was 2.56 µs before (2.25 to 3.09) and 2.66 µs after (2.30 to 3.06). A profile showed some redundant lookups in the
table of tasks, which the next commits removed. We did not repeat the comparison of release builds afterwards, so a
remaining cost of a few percent for actor calls is neither shown nor excluded.

**The invariants.** We planted six bugs, one at a time, and ran the first 150 seeds. The table counts the failing seeds.

| Planted bug | Without invariants | With invariants | Unit tests |
|---|---|---|---|
| A worker is not woken when its task's inputs arrive. | 116, mostly as "no progress" | 124, naming the worker | fail |
| A dead worker's slot is not released. | 62, mostly at the end of the run | 67, naming the worker | fail |
| The replica table is not told of a removed part. | 32 | 120 | not run |
| The inputs of an ended task are still gathered. | 0 | 29 | not run |
| Inputs keep their recipient when a task is requeued. | 0 | 0 | fail |
| A stalled load keeps its byte credit. | 0 | 0 | fail |

## Wrong guesses

- We expected a check of the invariants after every poll to be cheap. It made the simulator 60% slower. A check after
  every eighth poll costs about 12%, and found the planted bugs in nearly as many seeds.
- We hoped that most seeds would replay exactly, which would have been a far stronger check than a failure rate. Only
  6 of 60 kept the same timing.

## Measuring it again

```sh
cargo build --profile checked -p treadle-sim
target/checked/treadle-sim search 3000 --from 3000000000
make build PROFILE=release
.venv/bin/python bench/micro.py
.venv/bin/python bench/main_job.py nodes_32 --runs 4
```
