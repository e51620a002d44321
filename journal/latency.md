# Everyday operations

**The problem.** `bench/micro.py` must show 10 times Ray's rate in most cases, 30 times in three, and as much as Ray's
for a large object. Two cases had no margin: a round trip to an actor (about 4,150 a second, where 4,560 were needed)
and the large put and read (2,380 MiB/s against 2,119).

Unless they say otherwise, figures are from release builds on an otherwise idle virtual machine of 32 cores, three runs
of each side, taken in turns.

## A round trip is mostly waking up

A call on one node wakes a process four times: the node, the worker, the node and the driver. **Our wrong guess was that
a quiet machine would be faster.** Under a load average of 55 the same code made 5,800 round trips to an actor a second;
with nothing else running, 4,150. We take it that a halted core is slower to wake than a busy one is to interrupt.

The same explains why a round trip on four nodes had been seen to take 656 microseconds against 157 on one. A driver
started its tasks on a node chosen at random, so that 40 drivers who attach to the same node would not all work there. Three
times in four, then, its own node only relays, and there are six wakes and two trips through TLS. Runs on four nodes
fall into two groups, as that predicts: about 3,000 a second and about 4,050, or, once Python spins, 3,500 and 8,500.

So a waiter now looks for its reply for up to 250 microseconds before it sleeps (`treadle-net/src/spin.rs`). Round trips
a second, as median (range), to a task and to an actor:

| Who spins | One node of 32 CPUs: task | actor | Four nodes of one CPU: task | actor |
|---|---|---|---|---|
| Nobody | 4,370 (4,130-4,450) | 4,040 (4,030-4,270) | 2,830 (2,470-3,070) | 3,200 (2,790-4,110) |
| Nodes | 4,450 (4,440-4,550) | 4,720 (4,710-4,730) | 5,780 (4,320-7,600) | 4,980 (4,470-7,370) |
| Python processes | 8,110 (7,960-9,510) | 9,290 (8,040-9,990) | 3,560 (3,230-3,730) | 6,130 (2,800-9,160) |
| Both | 8,740 (7,760-10,050) | 10,300 (8,540-11,570) | 11,400 (7,120-20,550) | 11,260 (10,260-13,540) |

A node with several threads gains next to nothing, since another of its threads is asleep on the sockets. So Python
processes spin, and so do nodes that have one thread.

**What it costs** is CPU, so it is done only after four waits in a row of under a millisecond, and only while at most
half as many threads can run as there are cores. A busy machine never spins, nor does an idle node. The driver's first
node was still random here. It is now its own, unless that has more drivers than CPUs ([scale.md](scale.md)).

## A large put is mostly new pages

In the profile, the kernel's work to supply and free the pages of a new memory file was three times that of copying and
summing them. Ray writes into a store that it has touched before. We could not, because a reader's view may outlive its
ref, its session and its node, and no message tells of that.

The kernel can tell. Readers are now lent a description of the file that holds a shared `flock`, which goes only with its
last descriptor or mapping, so the writer may use the file again exactly when it can lock it (`memory/spares.rs`). It
keeps its last two files of 16 to 512 MiB, for about a second. The rate went from 2,380 MiB/s (2,200-2,500) to 4,040
(3,920-4,130), with every byte still summed by the writer and by the reader. **It costs** up to 1 GiB a process that the
store no longer counts, for that second.

## Many small tasks

One driver's rate is its own CPU time, about 5.5 microseconds a task, and the profile looked flat
([submitting.md](submitting.md) found otherwise, and halved it). The largest items were
cache misses in the table of records (10 to 14%) and `malloc` (about 12%).

A hash that keeps consecutive records side by side was tried
against the first. It made no difference that eight runs of each on a busy machine could show, and was dropped.

## Against Ray

Medians (ranges) a second, after these changes. Ray's rates were measured earlier, on another machine of the same size.

| Case | Treadle | x Ray | Needed |
|---|---|---|---|
| `task_round_trips` | 8,620 (7,190-9,850) | 50 | 10 |
| `tasks_from_one_driver` | 171,000 (169,000-178,000) | 37 | 30 |
| `tasks_from_many_owners` | 378,000 (355,000-398,000) | 43 | 30 |
| `chain_hops` | 8,830 (8,430-9,510) | 37 | 10 |
| `actor_round_trips` | 8,900 (7,960-9,400) | 20 | 10 |
| `actor_calls` | 259,000 (215,000-292,000) | 59 | 30 |
| `actor_starts` | 832 (819-1,016) | 22 | 10 |
| `small_puts` | 276,000 (271,000-361,000) | 132 | 10 |
| `gets_of_a_ready_object` | 2,870,000 (2,630,000-3,050,000) | 58 | 10 |
| `waits_one_at_a_time` | 12,400 (10,700-12,500) | 32 | 10 |
| `large_put_and_read_mib` | 4,040 (3,920-4,130) | 1.9 | 1 |
| `cold_starts` | 4 to 7 | 15 or more | 10 |

**Round trips are fragile beside other work.** On the shared machine one commit made 8,500 round trips to an actor a
second and, minutes later, 2,600 to 3,700, which is under the 4,560 needed; the slowest hundredth then took about 2 ms.
A build from half an hour earlier was no faster. Neither spinning until three quarters of the cores are busy, nor yielding
the core between looks, helped, and we did not find the cause. The large object fell to 2,400-2,800 MiB/s in those runs.
