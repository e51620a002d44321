# What a task costs its owner

**The problem.** One driver made 97,000 tasks a second in `micro.py`, 22 times Ray's rate where 30 were needed, though
it had once made 171,000. Sixteen owners together were at their limit too. And the driver is the main job's only serial part.

Unless they say otherwise, figures are from release builds on a shared machine of 32 cores under load averages of 20 to
140, with the two sides run in turns. Trust the CPU seconds more than the rates.

## The lock, not the work

[latency.md](latency.md) had called the profile flat. It was not: a fifth of it was the kernel, waking threads. The thread
that submits and the link's thread, which takes the results, each need the owner's lock, and handed it over 9,000 to
16,000 times in 200,000 tasks. A wake costs what the machine's other work makes it cost, which is why the rate wandered.

A submission now goes into a queue, which whoever next takes the lock empties first (`session/intake.rs`). It needs an id
and room in the backlog at once, so the owner hands out both ahead, for 1,024 tasks or a MiB at a time (`owner/tasks/permit.rs`).
With that came a lookup that tries the last record found, and the one after it, before hashing (`owner/objects/records.rs`).

| 200,000 tasks, five runs | A second | Driver's CPU | Sleeps |
|---|---|---|---|
| Before | 135,000-178,000 | 1.18-1.46 s | 8,700-13,700 |
| After | 272,000-363,000 | 0.58-0.71 s | 720-900 |
| Before, with the node and its worker on the same one core | 144,000-151,000 | 0.60-0.64 s | |
| After, on one core | 140,000-161,000 | 0.47-0.53 s | |

The last two rows show what the gain is: a driver with one core never had the hand-overs, and saves only a fifth.
**It costs** a backlog that may be one permit over its bound, and the middle of a burst may wait a millisecond to be sent.

## Many owners: the node's cache

A node's one loop had up to 200,000 tasks in a hash table, 192 bytes each, and spent its time missing the cache.

| 320,000 tasks from 16 owners | Node's CPU | |
|---|---|---|
| At first | 1.78-1.94 s | |
| Tasks boxed, so that the table is small | 1.28-1.31 s | Kept |
| No owner sends a node more than 2,048 | 0.99-1.14 s, against 1.03-1.25 | Dropped: one driver fell from 305,000-375,000 a second to 183,000-252,000 |
| Neighbouring serials in neighbouring buckets (`serial_map.rs`) | 0.87-1.14 s, against 0.99-1.24 | Kept: the median of nine rose from 421,000 a second to 482,000 |

**Our wrong guess** was that a short queue would be enough to cover the round trip. On a busy machine it is not.

## The main job's driver

2,000 x 2,000 pieces of 16 bytes, on 8 workers. CPU seconds of the driver:

| | Before | After |
|---|---|---|
| The plain form | 0.79-0.89 | 0.64-0.73 |
| The same lists, `zip` and calls, with integers and no runtime | 0.41 | |
| Dropping its 4 million refs | 0.24 | 0.24 |
| `--form puts` | 3.0-4.3 | 1.6-2.3 |

The plain form is now mostly Python walking a column of refs that lie 64 KB apart. What we took off was a copy and a hash of
each reducer's inputs. Building each list of refs at its full size, in one go, made no difference, and was dropped.

With puts, every reducer is given a list of 2,000 refs, and each ref split a run of its record's counts: four times, since
the list is held for the task and then for the worker. **A list of 16 spans or more now pins its records**, as inputs do
(`owner/objects/pins.rs`). It costs what inputs cost: no piece of those records is freed until the task ends.

**Our wrong guess was that this would speed up the job.** On an idle machine the driver's CPU fell from 3.7 s to 2.2, and the
job went from 4.0 s to 4.9. A reducer did not know that its inputs were saved, so it gave up its slot while it asked, and
the node started another worker: about 900 of them, and the faster the driver, the sooner. Two changes followed.

| The reducers of `--form puts`, on 32 CPUs | Seconds | Workers | The job's CPU in workers |
|---|---|---|---|
| With the faster driver alone | 4.7 | 1,005 | 66 s |
| A small put's id says that it is saved (`RecordId::is_run_of_puts`) | 1.38-1.43 | 32 | 22-23 s |
| A task that has dropped every ref is not asked to settle | 1.18-1.28 | 32 | 16 s |

The second broke a cycle: settling one task made its worker register the next task's 2,000 holds, which left that one to be
settled too. **What remains:** refs to large puts or to tasks' results, when they arrive inside a result, are still asked
after, and their readers still give up their slots meanwhile.

The refs inside a result are now held 2,048 at a time (`owner/objects/nested.rs`). With a million in one value
(`flood.py --waiters 1 --nodes 4`, one run each), the slowest small get went from 379 ms to 163.

## Refs dropped in no order

A record's counts were a sorted vector of runs, and each scattered drop moved half of it. Beyond one run they are now a tree.
For 200,000 returns of one task (`footprint.py scattered`), a drop went from 383 microseconds of CPU to 0.8.

## A task that needs much

A node started the best task that fitted, so one that needed two CPUs never started while tasks of one CPU kept coming.
Strict order would mend that, but would idle a node behind an hour-long task, or for good behind an actor. Instead it claims
what comes free only while that looks like being enough (`node/scheduling/claims.rs`). We did not build strict order to compare.

## On an idle machine

3b1a629 against 9ed540a, which also has the new way of passing payloads and the node's new allocator. Three runs of each in
turns, on 32 idle cores: medians (ranges) a second. Ray's rates were measured earlier, on another machine of the same size.

| Case | Before | After | x Ray | Needed |
|---|---|---|---|---|
| `tasks_from_one_driver` | 131,000 (122,000-140,000) | 321,000 (296,000-326,000) | 71 | 30 |
| `tasks_from_many_owners` | 368,000 (341,000-400,000) | 520,000 (481,000-553,000) | 59 | 30 |
| `actor_calls` | 213,000 (169,000-239,000) | 397,000 (389,000-421,000) | 91 | 30 |
| `task_round_trips` | 7,590 (7,560-8,810) | 7,860 (7,560-8,210) | 45 | 10 |
| `chain_hops` | 9,830 (6,740-10,720) | 8,810 (8,150-9,850) | 37 | 10 |
| `actor_round_trips` | 8,100 (7,230-9,160) | 8,960 (8,190-9,370) | 20 | 10 |
| `actor_starts` | 771 (664-857) | 902 (897-903) | 24 | 10 |
| `small_puts` | 359,000 (307,000-381,000) | 328,000 (271,000-364,000) | 157 | 10 |
| `gets_of_a_ready_object` | 2,770,000 (2,710,000-2,800,000) | 2,190,000 (1,920,000-2,420,000) | 44 | 10 |
| `waits_one_at_a_time` | 12,800 (10,500-14,000) | 15,100 (14,900-15,700) | 39 | 10 |
| `large_put_and_read_mib` | 4,060 (3,860-4,300) | 4,080 (4,000-4,330) | 1.9 | 1 |
| `cold_starts` | 7.8 (7.2-9.3) | 8.8 (8.8-9.1) | 34 | 10 |

A get of a ready object is a fifth slower; it now looks into the queue of submissions first. Round trips to an actor still
fall under their limit on a crowded machine: one run made 3,670 at a load average of 51.

| Seconds, with pieces of 16 bytes | Before | After | Driver's CPU: before | after |
|---|---|---|---|---|
| The plain form | 0.79 (0.71-0.83) | 0.66 (0.66-0.73) | 0.87 (0.78-0.92) | 0.79 (0.77-0.84) |
| `--form puts` | 3.66 (3.65-3.85) | 2.13 (2.07-2.24) | 3.38 (3.37-3.53) | 1.58 (1.49-1.63) |

## Two older faults that the simulator found on the way

- A rerun wanted a piece that had been freed. Its reader waited 20 s while the owner tried to make it, and only then began
  its own 18 s of misses. The wait now counts.
- A dead holder's 30 s of grace ran out while the owner's node was paused, with the next holder's message waiting there, so
  a live object was freed. The grace now starts again whenever the owner cannot hear its node. A receiver that is itself out
  of touch for all of those 30 s can still find the object freed, and is given a lost error.
