# Log: what broke at each size of cluster

This log covers runs up to 2f282e7. Later runs on 100 machines are in [node-sets](../node-sets.md). The programs and
commands are in [bench/night](../../bench/night/README.md), and the raw results are in its `results/` folder. Every job
that finished had its answer checked, unless the text says otherwise. Runs are single unless a count is given.

| Size | State |
|---|---|
| 10,000 simulated nodes | run: joining, idle, and the main job |
| 1,000 nodes on one machine | run |
| 4,000 nodes on one machine | run, with slowed clocks: joining, a million waits, and a smaller job with a partition |
| 4 machines of 10 nodes | run: answers right, small tasks slow |
| 40 machines of 1 node | run: answers right; small tasks within their limit beside one job, **far over it beside 40** |
| 40 machines of 10 nodes | run: one job and four are right; so is `--form puts`, with the newest code; **small tasks miss their limit; 40 jobs failed**, and were not run again |
| 100 machines | run with the newest routing: every answer right, `--form puts` and the storms' heartbeats included; **the main job takes 4 times its floor** |
| 400 machines | run, **before messages went through relays**: the main job, 40 at once and the faults were within their limits; **`--form puts` failed, and heartbeats missed theirs** |
| 1,000 machines | **not run**: we asked three times, and could not get them |

The machines are virtual, with one core and 4 GiB each. Their network is a tunnel that uses that same core, and gives
each machine about 100 MB/s. Their processors differ by up to a factor of two. We rented three groups of 40 machines at
different times, and the second group was the slowest.

The limits were set for 400 machines. On 40 machines each carries ten times the bytes, so there the limits are only a
guide.

| Measurement | Limit on 400 machines |
|---|---|
| The main job, run five times while 39 other drivers send *small tasks* | The median is at most 3 times the floor. Here the floor is the time to make the refs, plus a bare exchange of the same bytes over TCP. |
| The small tasks | Their p99 is under 250 ms, and none is *missed*, that is, fails or takes over 60 s. |
| 40 main jobs at once | The slowest takes at most 2 times as long as the fastest, and 12 times as long as one job alone. |
| One machine is partitioned off or loses power | The job takes at most 6 s longer. |
| *Half against half*: a partition splits the cluster in two for a minute | Waiters are told within 30 s, and all nodes are back within 30 s of the heal. |
| [The storms](storms.md) | Heartbeats' p99 is under 100 ms, *small gets* from the busy owner have a p99 under 250 ms, and no healthy node is given up on. |

## How a node's cost grows with the cluster

![What a node costs](../../bench/night/results/growth.svg)

| Nodes | 10 | 100 | 1,000 | 10,000, simulated |
|---|---|---|---|---|
| Packets a second from each idle node | 28 | 30 | 31 | 12 heartbeats and 3.7 frames, as at 1,000 |
| Connections, mean | 6.2 | 7.7 | 8.0 | 8.0 |
| Own memory, MiB | 0.74 | 0.82 | 1.23 | 1.8 at the peak, for the state machine alone |
| Seconds until every node knows every other | 0.14 | 0.17 | 1.95 | 0.15 after the last has started |
| Cores that all idle nodes use together | 0.007 | 0.12 | 1.43 | |
| Owner's messages, 200 x 200 | 225 | 987 | 1,577 | 15,560, for 2,000 x 2,000 |

- **Simulated nodes all chose the first node as a gossip neighbour,** because they chose before the membership list had
  arrived. Real nodes could do that too, if the first was slow to answer. They now wait for the list, and the first node
  sends 20 MB while 1,000 join, and not 58 MB.
- **1,000 idle nodes at first used 1.94 cores.** Nearly all of that is waking up, and a timer can take two wake-ups. An
  idle node now ticks when the answers to its heartbeats wake it. Both this figure and the table's were taken at a load
  of 70 or more.
- **Joining 10,000 nodes cost the first node 2.0 GB of traffic.** It now introduces a newcomer to a dozen others, whose
  neighbours tell the newcomer the rest, and it sends 11 MB. In the [main job](../main-job.md) on 10,000 simulated
  nodes, a node had 79 peers, and at most 219.
- A node that was spilling held hundreds of MiB beyond its store: see [spilling](../spilling.md).

## 40 machines of 1 node

"Left at worst" is the least free memory that any machine had.

| Run | First group | Second group, with later code |
|---|---|---|
| The floor, medians of three: refs + exchange | 0.37 + 3.3 s | 0.65 + 2.7 s |
| The main job, median of five (the cold first) | 7.6 s (8.1) | 9.8 s (11.7) |
| Its small tasks' p99; none missed | **375 ms** | **287 ms** |
| 4 full jobs at once, with small tasks | 26.3 to 27.2 s; p99 **1.5 s** | |
| 40 jobs of 632 x 632, the same bytes in all | 23 to 29 s | |
| The same with small tasks and a 10 s partition | | 37 to 47 s; none missed; p99 **8.9 s**; 1.3 GiB left at worst |
| One machine cut off; one loses power; ten cut off | 9.3; 7.7; 10.6 s, against 7.1 | |
| Half against half | answers in 15 s; all back 0.8 s after the heal | |
| 5,000 x 5,000 | | 75 s; driver 1,001 MiB; 0.9 GiB left at worst |
| `--form puts` | | 28 s; driver 203 MiB |
| A million waits, held for 15 s | | worst heartbeat p99 at most 50 ms; small gets **685 ms** |
| 50,000 tasks on one object | | worst heartbeat p99 in the bucket from 50 to 100 ms |
| An owner's machine loses power, with 200,000 waiters | | 15.2 s; heartbeats at most 50 ms; small gets **324 ms** |
| 500 x 500 on Ray 2.61, cold; on Treadle, on nodes already running | | 52 s, driver 1,624 MiB; 1.1 s, driver 38 MiB |
| 700 x 700, likewise | | short of memory, and stopped after 165 s; 1.5 s |

The second group ran the main job at 426d3ce. It ran 5,000 x 5,000 at aef7428, with payloads from 32 KiB on
[the bulk connection](../bulk-connection.md). Small tasks were sent for a fixed time, which left out most or all of the
fifth main job, and the end of the run with the partition. One run of 40 jobs was spoiled by our own script, which
stopped each machine's node as its job ended, and that run was not kept.

On 4 machines of 10 nodes, 1,000 x 1,000 took 10.1 s against an exchange of 3.9 s, and a job survived a partition. With
four jobs of 500 x 500 the small tasks' p99 was 5 s.

## 40 machines of 10 nodes: the collapse

On the first group, the main job took 36.9 and 24.6 s, and small tasks had a p99 of 967 ms. Our time limit ended a third
run. Alone and warm, the job took 18.2 s. Nodes suspected healthy peers 6,343 times, and the machine that we looked at
had 350 connections for each node, where the grid was meant to need about 40. Reading the code suggested two causes. A
node that could not replicate a result connected to every member. And reducers were shared out unevenly, so many were
taken to other columns.

We changed both, and **it did not help**. On the second group the first job took 51.6 s, and the next failed with
`ObjectFetchTimedOutError`, although we had caused no fault. Peers were given up on 132 times. There were still 350 to
600 connections for each node, although by then most peers needed two.

The slowest machine had collapsed. Its own driver missed 231 small tasks, and no other driver missed any. It was still
saturated a minute after the load had ended. By the end of the runs, which included a partition, it had 8,400
connections and had tried to connect 54,000 times, 25,000 of them in vain. We did not test our explanation, which is
this. To a starved node every peer looks silent, so it connects to all of them. It goes on connecting to each for as
long as that peer looks unhealthy, and the handshakes keep the machine starved.

Half against half was run in that state, with 386 and 389 nodes listed. No value was wrong, none hung, and all were
there afterwards. But the partition and the heal came 12 s after the agreed times, so its seconds mean little, and one
side had read everything before the partition began. Several jobs at once, a single partition and a power loss were
**not run** at this size.

[column-affinity](../column-affinity.md) says where the connections came from, and what we did about them.

## The third group of 40 machines

The code changed between these runs, so each row names its folder in `bench/night/results`, after `40x10-` or `40x1-`.
The counts of connections in `40x10-third`, and in the first two runs of `40x1-third`, include the tunnel's own.

| 40 machines of 10 nodes | Result | Folder |
|---|---|---|
| The main job | 9.1 s (11.3 cold), and 99 connections a node; 107 suspicions, nobody given up on; small tasks' p99 **1.2 s** | `fourth` |
| The same, later | 9.8 to 12.2 s, with no suspicion; our time limit ended the fifth; p99 **0.74 s** | `fifth` |
| One machine cut off | 17.7 s against 8.8 | `third` |
| 4 full jobs, which is what each of 400 machines would carry for 40 | 47 to 52 s; **3,381 suspicions and 3 give-ups**, mostly by the drivers' machines | `seventh` |
| The same with small tasks and a 30 s partition, before the last remedy in [column-affinity](../column-affinity.md) | **none had ended after 70 s** | `sixth` |
| The same, after that remedy | 55 to 61 s; none missed; p99 **5.5 s** | `eighth` |
| 40 jobs of 632 x 632, so 400 workers on each machine | **1 ended in 110 s, and 9 failed** with no fault; 363 MiB left | `fifth`, and `fourth` |
| `--form puts`, three times, the last on a healthy cluster | **`OwnerDiedError` with no fault** | `fourth`, `sixth`, `ninth` |
| Half against half | errors or exact bytes in 19 s; all back 2.7 s after the heal, and every value in 4.6 s | `ninth` |

So a core that is far enough overloaded still gave up on healthy peers. In the shuffle of puts, every node borrowed from
a worker on every other node, and probed each over its own connection twice a second. The grid could not help with that.

| 40 machines of 1 node | Result | Folder |
|---|---|---|
| The main job | 4.1 s; p99 88 ms | `fourth` |
| A machine loses power; ten go at once | 6.3 s against 4.9; 9.0 against 4.4 | `third` |
| 40 jobs of 632 x 632, small tasks and a 30 s partition | 19 to 24 s; none missed; p99 **3.7 s** | `fourth` |
| A million waits, held for 60 s | small gets 260 ms, and then 137; nobody given up on; **heartbeats over 100 ms on 5 machines, and then 11** | `third`, `fourth` |
| 50,000 tasks on one object; a death with 200,000 waiters | right; 15.3 s; **heartbeats over 100 ms on 2 machines in the first** | `third` |
| The main job, with later code | 4.1 s and 4.8 s, against a floor of 0.28 + 2.4 s; p99 86 and 85 ms | `fifth`, `sixth` |
| The 40 jobs, with later code, and 16 short tasks let wait for one node | 17 to 24 s, and 25 to 27 s; none missed; p99 **7.8 and 10.7 s** | `fifth`, `sixth` |
| `--form puts` | 6.7 s; driver 348 MiB | `fifth` |
| Nothing at all, for 20 s | **heartbeats over 100 ms on one machine** | `fifth` |

Those slow heartbeats were on idle machines, mostly while the million waits were merely pending, and some answers came
seconds late. In the second run no machine stood still for more than 60 ms, so we think that the tunnel held them. Bare
datagrams with no Treadle running were never lost, and two of 23,520 were late, by up to 0.45 s: that is too few to
prove it.

[warm-worker-affinity](../warm-worker-affinity.md) says what made the small tasks faster. The 685 ms for small gets, on
the second group, was measured while their machine was also reading every node's metrics. Each machine now reads its
own.

## 400 machines

We went on to 400 machines although ten nodes to a core still failed, since those failures involved ten times the
workers or connections that a machine has here. That was half right, because the shuffle of puts failed here too. Every
run was made at ae0ead1 (`400x1`), and three were repeated at 7c4c338 (`400x1-later`, and `400x1-last` for the second
try of the main job). Each machine caused its own faults, with a firewall and `SIGKILL`, so a loss of power is only
imitated.

| Run | ae0ead1 | 7c4c338 | Limit |
|---|---|---|---|
| The floor: refs + exchange | 0.30 s + **not measured**: the bare exchange was reset on every machine | | counted as at most 1.8 s |
| The main job, five jobs | 8.31 (cold), 4.84, 3.88, 3.94, 3.95 | 3.75, 3.21, 3.39, 4.04, 3.73 | 5.4; or 3.9 if the exchange takes 1 s |
| Its small tasks' p99; none missed | 25 ms | 24 ms | 250 |
| 40 jobs | **16 failed**; the rest 53 to 71 s | all right; 33.9 to 38.1 s, or 10.2 x one; 682 MiB left at worst | 2 x the fastest; 12 x one job |
| The same with small tasks and a 30 s partition | **4 failed**; 51 to 60 s; p99 1.4 s | all right; 39.1 s; none missed; p99 1.5 s | |
| 5,000 x 5,000 | 30.9 s; driver 1,002 MiB | | 2 GiB |
| `--form puts` | **`OwnerDiedError`** | not run | right |
| One cut off; one loses power; ten go | 6.4 against 4.8; 5.4 against 4.5; 9.9 against 3.6 | | 6 s for one |
| Half against half | told in 17.4 s; all back 2.3 s after the heal | | 30; 30 |
| A million waits | right; **heartbeats over 100 ms on 36 machines**; released in 34 s, with **small gets at 6.4 s** | | 100 ms |
| 50,000 tasks on one object | right; **heartbeats over on 170 machines, and 68 give-ups** | | 100 ms; none |
| A death with 200,000 waiters | told in 15.0 s; **heartbeats over on 17 machines**, counting only those answered | | 100 ms |

The first try of the main job at 7c4c338 began while we were still restarting the nodes. Its jobs took 16.7, 4.1 and
4.6 s, and then its time ran out.

The 40 jobs failed because part of the network broke: see [extra-replica](../extra-replica.md).

**Dropping the refs took the driver 3.3 s,** against 0.25 s on one machine. Each record's 21 holders were told at once,
with a packet each, and the tunnel took the core from the Python code that would have filled those packets. Holders are
now told once a tick (c7c992f), and it takes 0.8 s.

Three things were still broken after those runs.

- In the shuffle of puts, every node needed a connection to every other, which the bare exchange could not keep up
  either. One missing connection failed the job. That led to [relays](../relays.md).
- Heartbeats were slow on 22 machines during the bare exchange too, when Treadle had no work. We do not know how much of
  the rest was the tunnel's fault. During the million waits, the owner's machine gave up on one process, which we take
  to be the waiter that the storm freezes on purpose.
- The owner of the million tasks sent 116,000 packets, of about nine tasks each, and its machine was busy for 47 s. That
  led to [the fan-out limit](../fan-out-limit.md).

We meant to repeat these runs on 400 of 1,000 machines, and never got those machines. So up to 2f282e7, **those fixes
had run on no more than 100 machines.**

## 40 machines of 10 nodes, with relays

| 40 machines of 10 nodes, with relays (single runs; the raw results were not kept) | Result |
|---|---|
| The main job at 4b0eb99, and at 01a83bb on 39 machines | 17.3 s cold, then 8.8 to 12.0 s; 13.0 s, then 8.0 to 10.6 s. One suspicion in the ten jobs. Digests not checked. |
| One machine cut off, at 01a83bb | 16.7 s against 10.8 |
| `--form puts`, in every try | **`OwnerDiedError`, or out of time** |
| The same at 26b37a5, once (kept, in `40x10-tenth`) | **`ObjectFetchTimedOutError` after 56 s**; 8,623 suspicions, 557 give-ups |
| The same once small reads went through relays ([relayed-small-reads](../relayed-small-reads.md); not kept) | right; and in 40 and 54 s with 45% of each core taken, where the old code failed. **It fails with 58% taken** |

## 100 machines

Each machine ran one node, at 0bdb131 (`100x1`). That is enough nodes for relays to be used. Each machine has four times
the work that it would have on 400.

| Run | Result | Limit on 400 |
|---|---|---|
| The floor, medians of three: refs + exchange | 0.40 + 0.75 s; in two hops over a grid, 0.40 + 1.36 s | |
| The main job, five jobs | 5.19 (cold), 4.96, 4.28, 4.20, 4.69 s: **4.1 x the floor**, or 2.7 x that in two hops | 3 x |
| Its small tasks' p99; none missed | 59 ms | 250 |
| `--form puts` | right; 8.4 s; driver 282 MiB; nobody suspected | right; 2 GiB |
| One cut off; one loses power; ten go | 7.0 against 4.4; 5.6 against 4.6; 9.9 against 5.0 | 6 s for one |
| Half against half | told in 17.9 s; all back 2.1 s after the heal | 30; 30 |
| A million waits | right; no machine's heartbeats over 100 ms; released in 6.5 s; small gets 89 ms; one suspicion | 100 ms |
| 50,000 tasks on one object | right; no machine over; nobody suspected | 100 ms |
| A death with 200,000 waiters | told in 15.5 s; no living machine over, counting those answered; **small gets 526 ms** | 100 ms |

The floor leaves out the job's own Python, which is about 25 core-seconds, and we send each byte twice so that it has
two copies. Two machines' heartbeats were over 100 ms during the main job, and all hundred's during the bare exchange.
The rows with 40 jobs, and 5,000 x 5,000, were not run.

## 4,000 nodes on one machine

These were real processes on 20 shared cores, four to each of 1,000 loopback addresses. A preloaded library slowed their
clocks three or four times, so that heartbeats did not use up the machine. Wall times therefore say little; CPU-seconds
and counts do. The whole job did not fit: it takes about 50 GiB on 1,000 nodes, and the machine allows 32,768 threads.
So its shape was run on 2,000 nodes with pieces of 96 bytes, and 700 x 700 on 4,000. Every answer was right.

| | The first node, which is the driver's node | An ordinary node | The driver or owner |
|---|---|---|---|
| 4,000 join: CPU; memory; descriptors | 1.1 s; 21 MiB; 1,032 | 0.15 s; 4 MiB; 28 | 0.02 s to connect |
| 2,000 x 2,000 in full on 1,000 nodes, warm (before [the payload cache](../link-payload-cache.md)) | 0.5 s | 0.1 s; 31 MiB; 168 | 0.8 s; 215 MiB |
| The same with small pieces on 2,000, warm | 0.3 to 0.4 s | 0.05 s | 0.7 to 0.9 s; 189 MiB |
| 700 x 700 on 4,000, cold | 0.4 s; 35 MiB; 1,140 | 0.04 s, and 0.2 s to start Python | 0.15 s; 57 MiB |
| A million waits on 4,000, held for 5 s; nobody suspected | 0.8 s | 0.02 s; the owner's node, 2.1 s | 3.8 s for the release; 624 MiB |

For one job on 2,000 nodes, the driver's node sent 268 MB: see [link-payload-cache](../link-payload-cache.md).

- One machine cut off for 30 s took the 700 x 700 job from 0.8 to 5.1 s on the slowed clock. All 4,000 were listed again
  after the heal.
- With host names, a node starts a thread for each lookup, and a first job starts dozens at once. They end after 2 s,
  and a lookup among 1,000 lines of `/etc/hosts` costs 0.08 ms, so it was left. But 1,000 nodes on one machine ran short
  of threads, and the runs above use addresses.

## What would break on the way to 100,000 nodes

- **A driver's node probed every node that it used,** every 3 s, although through only 2√N connections. A worker did the
  same for the owners that it borrowed from, every 7 s. Relays could answer for whole columns.
- **Connections are never closed.** So the node through which all others join keeps a connection to each, and a job of
  another shape leaves its own connections behind.
- **Every node, and every driver, holds the whole membership list** and hears of every change: 18 MiB each at 100,000,
  if it stays in proportion.
- **An owner scans all nodes** to place tasks.
- **The driver is serial.** Making 25 million refs costs it 16 s, and dropping them costs 9 s more. The shuffle of puts
  costs it 14 s for 4 million refs.
