# The owner is a stack of components

## The problem

Like [the node](node-components.md), the owner was one large object that had been sliced into files. At b0aed2a, `Owner` had
56 fields and methods in 65 files, and its folders formed a single cycle of dependencies. That had three costs:

- Totals such as the bytes of the backlog, and each record's pins, were public fields that several files changed.
- Every caller had to flush the unsent tasks by hand before it sent a message about one of those tasks.
- A worklist or a timer had to be added by hand to as many as four lists, and an omission lost a wake-up.

The owner is harder to split than the node, because objects, tasks, reads and recovery all use one table of records, and
because the driver's cost for each ref decides the main job.

## The options

Only one design was built (0da7b3f). The alternatives below were rejected on paper, and have no measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do components share the records? | `objects` owns the table, and higher components call it directly. | An event for each change would add a queue operation to each of the main job's four million refs. |
| Where is a task kept? | It is in a table of its own, in `tasks`. Its record has only a flag. | If the record held the task, as it used to, `objects` would depend on `tasks`. |
| Where do calls to actors queue? | They queue in `tasks`, and `actors` has only lifecycles, leases and names. | In `actors`, each call would raise three events, and the order of calls would depend on when those were routed. |
| Is `placement` above or below `tasks`? | It is below, and knows a task only by its serial and template. `tasks` asks it for one offer at a time. | Above `tasks`, every attempt that ended would need an event in order to release its slot. |
| Who orders tasks and other messages? | The outbox flushes the unsent tasks before any message that is not a definition. | A rule that each caller must remember is the problem itself. |
| In what order are events routed? | The events of `objects` go first, so that a missed input is examined before its task is queued again. | The node's order, highest first, would blame a node for an input that is lost everywhere. |

## The choice

`owner/mod.rs` lists the components in order, and `layers.txt` files hold them to that order. `Owner` now has 14 fields, and
methods in 5 files. Most of those methods are its public API. `owner/schedule.rs` declares every worklist and periodic step
as a variant of one of three enums, and the compiler requires each to say when it is due.

The price is length. The owner grew from 12,700 lines to 18,300, through about 30 more unit tests, the invariants, comments in
whole sentences, and signatures that name what they use. Most methods of `tasks` take the same three arguments.

**Behaviour.** Some effects are emitted in another order, so a seed does not replay to the same trace. We ran 1,000 seeds from
each of the ranges that start at 0, 1, 2, 3 and 7 billion, and 100 seeds of an hour's silence. None of those 5,100 seeds failed
before the split (10b1bad) or after it (e5f3214). About one seed in 4,000 failed at that time, so this excludes only a large
regression. We did not plant bugs to test the owner's invariants, as we did for the node's.

**Speed.** These are the medians and ranges of four alternating runs on 32 cores, with release builds.

| | b0aed2a | 0da7b3f |
|---|---|---|
| Main job on 32 nodes, seconds | 3.20 (3.04 to 3.31) | 3.21 (2.91 to 3.32) |
| Main job on 32 nodes, times the floor | 3.74 (3.57 to 3.76) | 3.52 (3.37 to 3.68) |
| Tasks a second from one driver | 283,000 (262,000 to 295,000) | 302,000 (287,000 to 341,000) |
| Tasks a second from 16 owners | 487,000 (474,000 to 505,000) | 506,000 (476,000 to 536,000) |
| Task round trips a second | 6,380 (5,960 to 6,800) | 5,720 (5,210 to 7,240) |
| Hops of a chain a second | 7,330 (6,940 to 8,940) | 7,900 (7,270 to 8,840) |
| Actor calls a second | 336,000 (290,000 to 395,000) | 381,000 (367,000 to 473,000) |
| Actor round trips a second | 7,080 (5,190 to 8,190) | 6,760 (6,010 to 6,960) |
| Small puts a second | 380,000 (317,000 to 404,000) | 361,000 (340,000 to 382,000) |
| Gets of a ready object a second | 2,430,000 (2,420,000 to 2,480,000) | 2,350,000 (2,290,000 to 2,420,000) |
| Waits a second, one at a time | 15,500 (15,200 to 15,900) | 14,000 (13,400 to 15,300) |

The main job is unchanged. A `get` of a ready object was slower in every run, by about 15 ns. Waits were 10% slower, but a
profile of that case puts nearly all of the extension's time in its scan of the Python list, which did not change, and under 1%
in the owner. We found no cause for that difference. The round trips vary too much for four runs to show or exclude a cost of 10%.

## Wrong guesses

- We first checked the invariants after every poll, as the node once did. That made the simulator two to four times as slow
  as it was before either machine had invariants. They are now checked after every eighth poll, and the simulator is about
  60% slower than it was then.

## Measuring it again

```sh
cargo build --profile checked -p treadle-sim
target/checked/treadle-sim search 1000 --from 3000000000
make build PROFILE=release
.venv/bin/python bench/micro.py
.venv/bin/python bench/main_job.py nodes_32 --runs 3
```
