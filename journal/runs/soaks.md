# Log: soak tests

A soak (`make soak`) runs eight kinds of job on four nodes for up to an hour, while workers and nodes are killed. It
checks every answer. It fails if memory, file descriptors, memory mappings or a job's time grow by more than an
allowance between the second quarter of the run and the last.

| Code | Seed | Minutes | Jobs | Kills | Result |
|---|---|---|---|---|---|
| 7b558f6 | | 32 | 10,303 | 92 | Passed, with two trends to watch. It also found that a killed node left a file behind. |
| A build that counted allocations | | 24 | 5,896 | | It was run to find what grew. |
| With finished handshakes freed | | 38 | 9,949 | | **Failed** on one node's memory. |
| cf583ba | 61873 | 60 | 17,446 | 115 workers and 57 nodes | Passed. |
| 26b37a5 | 26639 | 60 | 15,770 | 115 workers and 57 nodes | **Failed** on one node's mappings. |
| b45fdfe | | 60 | | | **Failed,** because a driver aborted at exit. |
| 39d607f | | 30 | | | It was stopped when that commit failed [its check](black-box-check.md). |
| d8765a1 | 26639 | 60 | 16,169 | 115 workers and 57 nodes | Passed. |

## The first soak

Every answer was right, and nothing grew beyond its allowance. But the private memory of the long-lived driver's node
went from 21.3 to 22.4 to 23.9 MiB, while the other two nodes stayed at 16 to 19 MiB. And in the seventh minute two
nodes gained 40 mappings at once, which looked like glibc's arenas and cached stacks after a burst of threads. The
mappings stayed level for the other 25 minutes, but such a step late in a run would fail it.

Three figures cannot tell a leak from the allocator's noise. So we ran the soak again, on a build that counted its live
allocations by size every 30 s, and wrote out the size of each part of the node every three minutes.

| What grew | By how much | What we did |
|---|---|---|
| Finished handshakes | 1,920 bytes for each worker, driver or peer that had connected. They grew to 3.6 MiB and then vanished, every seven or eight minutes. | Fixed in a18ef4f. |
| The ids of dead processes | 9,917 ids in 23 minutes. With everything else, the live heap went from 1.7 to 2.2 MiB. | See [tombstones](../tombstones.md). |
| glibc's arenas and stacks | Four mappings for each thread that had ever run at the same time. | Halved in e8dbc1c. |

The handshakes made a sawtooth, which the three samples had caught at different points. The node kept a handle to each
handshake's task so that it could drop the oldest, and a handle keeps a task's memory after the task has finished. The
node looked for finished tasks only when the list seemed full, at 2,048. It now looks whenever the list has doubled. The
long-lived job had nothing to do with it: what the node kept for jobs was level after three minutes, and another node
had the same sawtooth.

The arenas served only C code, since the node's Rust uses mimalloc. The node's threads now share one arena. glibc still
kept up to 40 MiB of unused stacks: see [thread-stacks](../thread-stacks.md).

Reading the code found two more leaks, and each has a test that failed before its fix.

- A node watched a local driver's process until it exited, even after the job had ended. A process that called `init`
  and `shutdown` in a loop cost its node a descriptor each time. The watch now ends 15 s after the link.
- A spill file that was deleted while it was being opened stayed in the cache of open files, and kept its blocks: 7
  times in 2,000 tries at that race.

## The soak of 38 minutes failed

The same node went from 18.5 to 21.2 to 23.4 MiB. Its memory no longer had low points, as the other nodes' did. Our
first guess was that a node which is never quiet never trims mimalloc's heap. Trimming every 20 s left it at 21 MiB
after four minutes, so we took that out again.

`smaps` then showed a steady 10 MiB in [the buffer pool](../store-memory.md). The pool gave back a free range when the
range had not changed for 2 s, and each small buffer that was taken from the range counted as a change. So a node that
always had some work kept the pages of its largest burst so far. From 3267f22, all free pages were also given back every
20 s. [fresh-pages](../fresh-pages.md) later replaced that rule.

## The hour's soak of cf583ba

It ran on four cores that other runs kept off. Every answer was right, and nothing grew beyond its allowance. Each
figure is the lower quartile of a quarter of an hour.

| | Second quarter | Third | Last |
|---|---|---|---|
| Private memory of the three nodes that stay (MiB) | 18.3, 14.9, 14.9 | 18.8, 15.5, 15.9 | 19.3, 16.1, 15.9 |
| Their descriptors | 40, 35, 33 | 40, 35, 33 | 40, 35, 33 |
| Their mappings | 97, 90, 87 | 98, 91, 88 | 99, 94, 87 |
| Private memory of the long-lived driver, and of its actor (MiB) | 37.0, 18.7 | 37.2, 18.7 | 37.3, 18.7 |
| That driver's descriptors | 7 | 7 | 7 |
| Its shuffle (ms) | 34.0 | 32.7 | 30.0 |

No kind of job ended slower than it began. **The nodes' memory was not quite flat:** each gained about 1 MiB in half an
hour, of the 3.5 or more allowed, and two of the three were still rising. An hour cannot tell that from a slow leak.

[tombstones](../tombstones.md) says what we found.

## The soak of 26b37a5 failed

No answer was wrong, and descriptors, memory and each job's time stayed within their allowances. But one node's mappings
went from 90 to 111. It was one step and not a slope. In the 45th minute that node had 22 threads for a moment, against
its usual 6 to 12. Its least count of mappings was 88 before that, and 108 in every three minutes after. We did not know
what had started those threads. [thread-stacks](../thread-stacks.md) has the cause and the fix.

The three nodes' private memory rose by 0.5 to 0.9 MiB between the second quarter and the last, against 1.0 to 1.2 MiB
in the soak before.

## The soak of b45fdfe failed

Memory was flat, but one new driver ended with `SIGABRT` after its job, and printed nothing. 1,028 more runs of that job
did not repeat it.

The lack of a message was the clue. Before 3.14, Python ends a daemon thread that wants the GIL during exit by unwinding
its stack. glibc aborts silently if that unwinding meets a call which Rust assumes cannot unwind. That job uses
`ref.future()`, whose thread wakes at exit to be told, through Python code, that the session has ended. We then wrote a
program with four daemon threads that `get` in a loop, and it aborted in 12 runs of 12.

Since 39d607f such a thread is left asleep, and 500 of 500 such runs exit cleanly. That the soak's abort had this cause
is an inference, because it left no core file.

## The soak of d8765a1 passed

This soak was not run independently. It used the seed that had failed at 26b37a5. The three nodes' mappings and
descriptors moved by at most one. Their private memory rose by 0.3 to 1.4 MiB between the second quarter and the last,
which is within the allowance, and unexplained.

## Twenty minutes on a crowded machine

Two soaks on busy cores had failed because a node's private memory grew from 17 to 21 MiB. This one ran 3,768 jobs at
161fc4f, with seed 1, and did not show that. Every answer was right.

| Private memory (MiB) | Second quarter | Third | Last |
|---|---|---|---|
| The long-lived driver's node | 43.7 | 36.0 | 33.4 |
| The other two nodes that stay | 35.1, 22.8 | 29.3, 20.8 | 27.6, 20.7 |

**It failed on the jobs' times,** which about doubled while other programs took the machine's load from 30 to over 130.
No job's CPU time grew beyond its allowance.

The nodes were larger than in earlier soaks, and reached that size in six minutes. The difference was in mimalloc's heap,
where the commonest text was from the job history's records. It was not measured how much of that heap was live. Memory
fell as the jobs slowed, and such a fall could hide a leak of 4 MiB, so this run does not show that there is none.

## What grows is the job history, and it stops

This soak ran 7,097 jobs in 41 minutes on a crowded machine, with seed 1, on a build that counted its live allocations. It
killed 79 workers and 39 nodes, and passed. Each figure is the least live heap in half a minute.

| Minutes | 1 | 10 | 20 | 31 | 35 | 40 |
|---|---|---|---|---|---|---|
| The long-lived driver's node (MiB) | 2.0 | 4.0 | 4.8 | 5.7 | 5.7 | 5.7 |
| The second node (MiB) | 2.0 | | 4.5 | 5.3 | 5.3 | 5.4 |

The heap grew by 3.3 to 3.7 MiB until about the 2,000th driver had come, in the 31st minute, and was then level.
The job history keeps 2,000 records. So this is the growth of 4 MiB that a soak of 35 minutes had seen: on a slow machine
the history is still filling after the warm-up. The third node ended at 4.7 MiB, and was still rising slowly.

The nodes' private memory was 24 to 41 MiB, far more than their live heaps. From 5 to 11 MiB was the buffer pool's warm
pages. A walk over mimalloc's pages found most of the rest in nearly empty pages for blocks of 14 to 80 KiB. Those pages
are 512 KiB each, and a thread keeps its own for each size, so there were up to eight for a size with a handful of blocks in
use. That depends on the number of threads and sizes, and not on time: the three nodes took 36.8, 34.3 and 24.2 MiB in
the second quarter, and 40.4, 34.6 and 24.4 MiB in the last. Trimming the main thread's heap every 2 s saved about a
quarter of the heap's pages, and was not kept. Which change made the nodes larger than in the earlier soaks was not found.

## A soak that began with a full history

This soak ran 5,869 jobs in 33 minutes at 18374df, with seed 2, after 2,160 empty jobs had filled the history. It killed 62
workers and 31 nodes, and every answer was right.

| Private memory (MiB) | Second quarter | Third | Last |
|---|---|---|---|
| The three nodes that stay | 38.5, 37.1, 35.5 | 30.7, 28.6, 30.3 | 29.2, 24.9, 24.9 |

**It failed on the jobs' times,** which doubled while other programs took the machine's load from 80 to about 250. No job's
CPU time grew beyond its allowance. Memory again fell as the jobs slowed, by more than a slow leak would add, so this run does
not show that there is none. A separate cluster ran 22,500 empty jobs, and its nodes had 6 to 12 MiB after 9,000 of them and
6 to 9 MiB at the end.

## With the history held equal, the heap is nearly level

This soak ran 6,631 jobs in 40 minutes at a090b6d7, with seed 1, on a build that counted its live allocations by size. It killed 75
workers and 37 nodes. Every answer was right, and it passed.

Other programs took the machine's load to between 60 and 200. So its verdicts on the jobs' times mean nothing, and those on
private memory little, since that follows the pace of the jobs: two nodes rose by 3 and 4 MiB as the load fell at the end. The
counts of live bytes, descriptors, mappings and files do not depend on the pace.

The history's records differ in size, so it goes on changing after it is full. We therefore replaced it three times with the same
2,100 empty jobs, and took the least live heap in the next two minutes.

| Live heap (KiB) | Minute 2 | Minute 26 | Minute 37 |
|---|---|---|---|
| The long-lived driver's node | 4,554 | 4,875 | 4,949 |
| The second node | 4,228 | 4,614 | 4,663 |
| The third node | 3,461 | 4,446 | 4,939 |

The first two had the whole history from the start, and the third had all 2,000 records only at the end. Between the fillings each heap rose by about 30 KiB
a minute, and on the first two the next filling took most of that back. So the growth of 4 MiB that earlier soaks saw is the history,
which is bounded.

What was left on those two nodes was 49 and 74 KiB in the last eleven minutes. It was in large blocks, which tables take as they
double, and in about 1.4 KiB of small ones for each node that had died. This soak ended before any of that was due to expire.
`tombstone_expiry.rs` in the simulator shows that a node's core drops all but a tombstone after an hour.
