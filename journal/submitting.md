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
and room in the backlog at once, so the owner hands out both ahead, for 1,024 tasks or a MiB at a time (`owner/permit.rs`).
With that came a lookup that tries the last record found, and the one after it, before hashing (`owner/records.rs`).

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
(`owner/pins.rs`). It costs what inputs cost: no piece of those records is freed until the task ends. The driver also runs
further ahead, and peaks at 280 to 350 MiB where it had 217. The whole job's CPU did not fall (30.8 s, then 32.5): most of it
is in the workers, each of which asks after and reads 2,000 records.

The refs inside a result are now held 2,048 at a time (`owner/contents.rs`). With a million in one value
(`flood.py --waiters 1 --nodes 4`, one run each), the slowest small get went from 379 ms to 163.

## Refs dropped in no order

A record's counts were a sorted vector of runs, and each scattered drop moved half of it. Beyond one run they are now a tree.
For 200,000 returns of one task (`footprint.py scattered`), a drop went from 383 microseconds of CPU to 0.8.

## A task that needs much

A node started the best task that fitted, so one that needed two CPUs never started while tasks of one CPU kept coming.
Strict order would mend that, but would idle a node behind an hour-long task, or for good behind an actor. Instead it claims
what comes free only while that looks like being enough (`node/claims.rs`). We did not build strict order to compare.
