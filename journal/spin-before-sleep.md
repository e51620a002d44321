# A waiter spins briefly before it sleeps

## The problem

Our target for a round trip to an actor was ten times Ray's rate. We took that to be 4,560 a second, from a run of Ray
on another machine, and Treadle made about 4,150. Ray later proved faster on the same machine as Treadle, at 849 a
second, so the true target was about 8,500.

A round trip is mostly waking up. A call on one node wakes a process four times: the node, the worker, the node again
and the driver.

That also explains why a round trip had taken 656 microseconds on four nodes, against 157 on one. A driver started its
tasks on a node chosen at random, so that 40 drivers on the same node would not all work there. Three times in four, its
own node then only relays, which makes six wake-ups and two trips through TLS. Runs on four nodes fall into two groups,
as that predicts: about 3,000 and about 4,050 round trips a second, or 3,500 and 8,500 once Python spins.

## The options

We let a waiter poll for its reply for up to 250 microseconds before it sleeps. These are round trips a second, to a
task and to an actor. Each is the median (range) of three runs of release builds in turn, on an idle virtual machine of
32 cores. Only the variant that was kept has a commit.

| Who spins | One node of 32 CPUs: task | actor | Four nodes of one CPU: task | actor |
|---|---|---|---|---|
| Nobody | 4,370 (4,130-4,450) | 4,040 (4,030-4,270) | 2,830 (2,470-3,070) | 3,200 (2,790-4,110) |
| Nodes | 4,450 (4,440-4,550) | 4,720 (4,710-4,730) | 5,780 (4,320-7,600) | 4,980 (4,470-7,370) |
| Python processes | 8,110 (7,960-9,510) | 9,290 (8,040-9,990) | 3,560 (3,230-3,730) | 6,130 (2,800-9,160) |
| Both | 8,740 (7,760-10,050) | 10,300 (8,540-11,570) | 11,400 (7,120-20,550) | 11,260 (10,260-13,540) |

## The choice

Python processes spin, and so do nodes that have one thread (521b391). A node with several threads gains next to
nothing, since another of its threads is asleep on the sockets.

Spinning costs CPU time. So a thread spins only after four waits in a row of under a millisecond, and only while at most
half as many threads are runnable as there are cores. A busy machine never spins, and nor does an idle node.

A driver's first node was still random in these runs. It is now [the driver's own node](warm-worker-affinity.md).

**Round trips are fragile beside other work.** On a shared machine, one commit made 8,500 round trips to an actor a
second, and minutes later only 2,600 to 3,700, which misses the target. The slowest hundredth then took about 2 ms. A
build from half an hour earlier was no faster. It did not help to spin until three quarters of the cores were busy, or
to yield the core between polls, and we did not find the cause. Putting and reading a large object fell to
2,400-2,800 MiB/s in those runs.

## Wrong guesses

We guessed that a quiet machine would be faster. Under a load of 55, the same code made 5,800 round trips to an actor a
second, and with nothing else running it made 4,150. We take it that a halted core is slower to wake than a busy core is
to interrupt.

## Measuring it again

```sh
python bench/micro.py task_round_trips actor_round_trips
```
