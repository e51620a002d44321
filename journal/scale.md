# Scale: what broke at each size

The programs and commands are in [bench/night](../bench/night/README.md), and the raw lines in its `results/`. Every job
below that ended was checked by its digest. Runs are single unless a count is given.

| Size | State |
|---|---|
| 10,000 simulated nodes | run: joining, idle, and the main job |
| 1,000 nodes on one machine | run |
| 4,000 nodes on one machine | run, with slowed clocks: joining, a million waits, and a smaller job with a cut |
| 4 machines of 10 nodes | run: answers right, small tasks slow |
| 40 machines of 1 node | run: answers right; small tasks within their limit beside one job, **far over it beside 40** |
| 40 machines of 10 nodes | run: one job and four are right; so is `--form puts`, with the newest code; **small tasks miss their limit; 40 jobs failed**, and were not run again |
| 100 machines | run with the newest routing: every answer right, `--form puts` and the storms' heartbeats included; **the headline is 4 x its floor** |
| 400 machines | run, **before messages went through crossings**: the main job, 40 at once and the faults were within their limits; **`--form puts` failed, and heartbeats missed theirs** |
| 1,000 machines | **not run**: we asked three times, and could not get them |

The machines are virtual, with one core and 4 GiB. Their network is a tunnel that uses that core, and gives each about
100 MB/s. Processors differ by up to a factor of two, and we had three sets of 40, the second slowest. On 40 machines each
carries ten times the bytes that it would on 400, so the limits, which are for 400, are only a guide.

## How cost grows

![What a node costs](../bench/night/results/growth.svg)

| Nodes | 10 | 100 | 1,000 | 10,000, simulated |
|---|---|---|---|---|
| Idle packets a second, each | 28 | 30 | 31 | 12 heartbeats and 3.7 frames, as at 1,000 |
| Connections, mean | 6.2 | 7.7 | 8.0 | 8.0 |
| Own memory, MiB | 0.74 | 0.82 | 1.23 | 1.8 at the peak, for the state machine alone |
| Seconds until all know all | 0.14 | 0.17 | 1.95 | 0.15 after the last has started |
| Cores, all together | 0.007 | 0.12 | 1.43 | |
| Owner's messages, 200 x 200 | 225 | 987 | 1,577 | 15,560, for 2,000 x 2,000 |

- **Simulated nodes all chose the first as a neighbour**, since a tick before the roster came knew of no other. Real ones
  could too, if it was slow to answer. Now they wait: it sends 20 MB while 1,000 join, not 58.
- **1,000 idle nodes used 1.94 cores.** It is nearly all waking up, and a timer can take two wake-ups. An idle node now
  ticks when its heartbeats' answers wake it. Both figures were taken with the machine at a load of 70 or more.
- A node that was spilling held hundreds of MiB beyond its store: see [footprint.md](footprint.md).

## 40 machines of 1 node

| Run | First set | Second set, with later code |
|---|---|---|
| The floor, medians of three: refs + exchange | 0.37 + 3.3 s | 0.65 + 2.7 s |
| The headline, median of five (the cold first) | 7.6 s (8.1) | 9.8 s (11.7) |
| Its small tasks' p99; none missed | **375 ms** | **287 ms** |
| 4 full jobs at once, with small tasks | 26.3 to 27.2 s; p99 **1.5 s** | |
| 40 jobs of 632 x 632, the same bytes in all | 23 to 29 s | |
| The same with small tasks and a 10 s cut | | 37 to 47 s; none missed; p99 **8.9 s**; 1.3 GiB left at worst |
| One machine cut off; one loses power; ten cut off | 9.3; 7.7; 10.6 s, against 7.1 | |
| Half against half | answers in 15 s; all back 0.8 s after the heal | |
| 5,000 x 5,000 | | 75 s; driver 1,001 MiB; 0.9 GiB left at worst |
| `--form puts` | | 28 s; driver 203 MiB |
| A million waits, held for 15 s | | worst heartbeat p99 at most 50 ms; small gets **685 ms** |
| 50,000 tasks on one object | | worst heartbeat p99 in the bucket from 50 to 100 ms |
| An owner's machine loses power, with 200,000 waiters | | 15.2 s; heartbeats at most 50 ms; small gets **324 ms** |
| 500 x 500 on Ray 2.61, cold; on Treadle, on nodes already running | | 52 s, driver 1,624 MiB; 1.1 s, driver 38 MiB |
| 700 x 700, likewise | | short of memory, and stopped after 165 s; 1.5 s |

The second set ran the headline at 426d3ce, and 5,000 x 5,000 at aef7428 with the bulk lane lowered to 32 KiB. Small tasks
were sent for a fixed time, which left out most or all of each headline's fifth job and the end of the troubled run.

We guessed that small tasks were waiting behind stripes on the same connection. Moving stripes to the bulk lane, and
nothing else, took their p99 from 456 ms to 545. With that lane's own thread and the other changes made beside it, it was
287. The rest is [below](#small-tasks).

One run of 40 jobs was spoiled by our own script, which stopped each machine's node as its job ended. It is not kept.

On 4 machines of 10 nodes, 1,000 x 1,000 took 10.1 s against an exchange of 3.9 s, and a job survived a cut. With four
jobs of 500 x 500 the small tasks' p99 was 5 s.

## 40 machines of 10 nodes: the collapse

On the first set, the headline took 36.9 and 24.6 s, with a p99 of 967 ms; a third run was ended by our time limit.
Alone and warm the job took 18.2 s. Nodes suspected healthy peers 6,343 times, and the machine that we looked at had 350
connections for each node, where the grid was meant to need about 40. Reading the code gave two causes. A node whose copy
was stuck dialled the whole roster, and reducers were shared unevenly, so that many were taken to other columns.

We changed both, and **it did not help**. On the second set the first job took 51.6 s, and the next failed with
`ObjectFetchTimedOutError` though no fault had been caused. Peers were given up on 132 times. There were still 350 to 600
connections for each node, though by then most peers needed two lanes.

The slowest machine had collapsed. Its own driver missed 231 small tasks; no other missed any. It was still saturated a
minute after the load had ended. By the end, a cut included, it had 8,400 connections and had dialled 54,000 times, 25,000
of them in vain. Our reading, not tested: to a starved node everyone looks silent, so it does dial everyone; a peer that is
not fine is watched and dialled for as long as it stays so; and the handshakes keep the machine starved.

Half against half was run in that state, with 386 and 389 nodes listed. No value was wrong, none hung, and all were there
afterwards. But the cut and the heal came 12 s after the agreed times, so its seconds mean little, and one side had read
everything before the cut began. Several jobs at once, a single cut and a power loss were **not run** at this size.

## Where the links came from

**We had guessed false suspicions.** But 400 nodes on ten cores, with two suspicions in all, had 95 peers each after one job and
175 after two, where the grid and the neighbours make about 46. Idle nodes were taking readers from other columns, and each such
reader costs a link to all of its column. The simulator's crowd (256 nodes, so 38 peers) then showed the other causes one by one.

| Cause | What is done now | Peers in the crowd, before and after |
|---|---|---|
| Readers were stolen or recalled by any idle node | A column shares out its own; others help only with work seen to be long, or after 20 s (`owner/placing/columns.rs`) | 48.8, 44.7 (400 nodes) |
| A silent node's stripes went to any of the row, and its leaving the roster moved everyone up the grid | It keeps its place, and its column stands in (`node/copying/grid.rs`) | 74, 45 with eight nodes stuttering |
| A starved driver suspected everyone, and its readers went anywhere | They wait in their column | 60, 42 |
| A node whose copy was stuck dialled the roster | It asks 24 | 255, under 40 for that node |
| A reader that suspected its column turned to every first copy | If a third of its peers are late they get 4 s, and a read stays for 8; if two thirds are suspect it dials no stranger | 255, under 64 for that node |

A failed dial is now tried again after 1.5 s, once, and a miss that rests only on a suspicion never becomes an error. **The price:**
a node that finds 24 others silent, and none answering, saves with one copy though a few others might be in reach; and long
readers that all want one stripe wait up to 20 s for help.

We had suspected two changes of slowing the main job on 400 local nodes from 5.6 to 6.5 s. Dialling the roster is gone. Choosing the
least busy holder stays: in the crowd it changes no link, and saves 4% of the owner's messages and of the time. The local times were
not measured again, as the machine was never quiet.

**Joining** cost the first node 2.0 GB for 10,000. It now introduces a newcomer to a dozen others, whose neighbours tell it the rest:
11 MB. In the main job on 10,000 simulated nodes, a node had 79 peers, and at most 219.

## The third set

Between the runs the code changed as above, so each line names its folder. Counts of connections in `40x10-third` and in the first
two runs of `40x1-third` include the tunnel's own.

| 40 machines of 10 nodes | Result | Folder |
|---|---|---|
| The headline | 9.1 s (11.3 cold), and 99 connections a node; 107 suspicions, nobody given up on; small tasks' p99 **1.2 s** | `fourth` |
| The same, later | 9.8 to 12.2 s, with no suspicion; our time limit ended the fifth; p99 **0.74 s** | `fifth` |
| One machine cut off | 17.7 s against 8.8 | `third` |
| 4 full jobs, which is what each of 400 machines would carry for 40 | 47 to 52 s; **3,381 suspicions and 3 give-ups**, mostly by the drivers' machines | `seventh` |
| The same with small tasks and a 30 s cut, before the last rule in the table | **none had ended after 70 s** | `sixth` |
| The same, after it | 55 to 61 s; none missed; p99 **5.5 s** | `eighth` |
| 40 jobs of 632 x 632, so 400 workers on each machine | **1 ended in 110 s, and 9 failed** with no fault; 363 MiB left | `fifth`, and `fourth` |
| `--form puts`, three times, the last on a healthy cluster | **`OwnerDiedError` with no fault** | `fourth`, `sixth`, `ninth` |
| Half against half | errors or exact bytes in 19 s; all back 2.7 s after the heal, and every value in 4.6 s | `ninth` |

So a core that is far enough over its load still gives up on healthy peers. With `--form puts` every node borrows from a worker on
every other, and asks after each over its own link twice a second, which no grid can help.

| 40 machines of 1 node | Result | Folder |
|---|---|---|
| The headline | 4.1 s; p99 88 ms | `fourth` |
| A machine loses power; ten go at once | 6.3 s against 4.9; 9.0 against 4.4 | `third` |
| 40 jobs of 632 x 632, small tasks and a 30 s cut | 19 to 24 s; none missed; p99 **3.7 s** | `fourth` |
| A million waits, held for 60 s | small gets 260 ms, and then 137; nobody given up on; **heartbeats over 100 ms on 5 machines, and then 11** | `third`, `fourth` |
| 50,000 tasks on one object; a death with 200,000 waiters | right; 15.3 s; **heartbeats over 100 ms on 2 machines in the first** | `third` |
| The headline, with later code | 4.1 s and 4.8 s, against a floor of 0.28 + 2.4 s; p99 86 and 85 ms | `fifth`, `sixth` |
| The 40 jobs, with later code, and 16 short tasks let wait for one node | 17 to 24 s, and 25 to 27 s; none missed; p99 **7.8 and 10.7 s** | `fifth`, `sixth` |
| `--form puts` | 6.7 s; driver 348 MiB | `fifth` |
| Nothing at all, for 20 s | **heartbeats over 100 ms on one machine** | `fifth` |

Those slow heartbeats were on idle machines, mostly while the waits were merely held, and some answers came seconds late. In the
second run no machine stood still for more than 60 ms, so we think that the tunnel held them. Bare datagrams with no Treadle running
were never lost, and two of 23,520 were late, by up to 0.45 s: that is too few to prove it.

### Small tasks

The p99 now counts only tasks that were due while a job ran. The slow ones came in bursts, each beginning when a driver's tasks overlapped:
the second went to another node, behind a fork and that link's stripes, and its lateness made the next overlap too. Three changes:

- A driver starts on its own node, unless that has more drivers than CPUs, and a trickle of short tasks waits there.
- Short is judged by the least that a task has lately taken, since one turn lost to the kernel made the mean long.
- Forty jobs no longer all run at once on one core. Beyond three, they take turns. That took the p99 beside them from 5.6 to 3.7 s,
  and the median from 182 to 135 ms. We have not found where that median is spent. Letting 16 tasks wait instead of 4
  seemed to make it worse, so it is 4 again, which has not been run since; the data path had changed meanwhile too.

The small gets' 685 ms was measured with their machine also reading every node's metrics. Each host now reads its own.

## 400 machines

We went on although ten nodes to a core were not clean, since what failed there had ten times the workers or links that a
machine has here. That was half right: `--form puts` fails here too. The whole night ran at ae0ead1 (`400x1`), and three rows
again at 7c4c338 (`400x1-later`, and `400x1-last` for the second headline). Each machine caused its own faults, with a firewall
and `SIGKILL`, so a loss of power is imitated.

| Run | ae0ead1 | 7c4c338 | Limit |
|---|---|---|---|
| The floor: refs + exchange | 0.30 s + **not measured**: the bare exchange was reset on every machine | | counted as at most 1.8 s |
| The headline, five jobs | 8.31 (cold), 4.84, 3.88, 3.94, 3.95 | 3.75, 3.21, 3.39, 4.04, 3.73 | 5.4; or 3.9 if the exchange takes 1 s |
| Its small tasks' p99; none missed | 25 ms | 24 ms | 250 |
| 40 jobs | **16 failed**; the rest 53 to 71 s | all right; 33.9 to 38.1 s, or 10.2 x one; 682 MiB left at worst | 2 x; 12 x |
| The same with small tasks and a 30 s cut | **4 failed**; 51 to 60 s; p99 1.4 s | all right; 39.1 s; none missed; p99 1.5 s | |
| 5,000 x 5,000 | 30.9 s; driver 1,002 MiB | | 2 GiB |
| `--form puts` | **`OwnerDiedError`** | not run | right |
| One cut off; one loses power; ten go | 6.4 against 4.8; 5.4 against 4.5; 9.9 against 3.6 | | 6 s for one |
| Half against half | told in 17.4 s; all back 2.3 s after the heal | | 30; 30 |
| A million waits | right; **heartbeats over 100 ms on 36 machines**; released in 34 s, with **small gets at 6.4 s** | | 100 ms |
| 50,000 tasks on one object | right; **over on 170, and 68 give-ups** | | 100 ms; none |
| A death with 200,000 waiters | told in 15.0 s; **over on 17**, counting only those answered | | 100 ms |

The first headline at 7c4c338 began while our restart of the nodes was still under way. Its jobs took 16.7, 4.1 and 4.6 s, and
then its time ran out.

**What broke: the network, in part.** Under 40 jobs about six machines lost their tunnels to most others, for half a minute and
more, and kept those to some drivers. The tunnels' own report said so. We had tested cuts that an owner sees, and made sure that
one it does not see ends in an error; we had not asked whether it needed to. A reader on such a machine was passed over for one
second, and then sent back there, since it was the idlest of its column. And a stripe with both copies on such machines looked
well to its owner, so nothing was done about it. `owner/faults/detours.rs` now does something about each. In the simulator's crowd the same
fault failed the job after 18 s, and now it ends in 8.5. **The second night does not prove that fix:** the tunnels mostly held.

Our first two tries at it failed in the crowd. Sending a reader anywhere but to a shunned node had it try a hundred nodes in turn.
And a holder that can reach one node in thirty cannot find it by trying: it now sends the copy to its owner's node.

**Dropping the refs took the driver 3.3 s,** not 0.25 as on one machine. Each record's 21 holders were told at once, a packet each,
and the tunnel took the core from the Python that would have filled those packets. They are now told once a tick: 0.8 s.

**Still broken.**

- With `--form puts` every node needs a link to every other, which is what the bare exchange could not keep up either. One missing
  link fails the job. Borrowing should go through the grid, or a node should relay for a peer that it can reach.
- Heartbeats were slow on 22 machines during the bare exchange too, when Treadle had no work. How much of the rest is the tunnel's we
  do not know. During the million waits one party was given up on, by the owner's machine; we take it for the waiter that is frozen.
- The million tasks' owner sent 116,000 packets, of about nine tasks each, and its machine was busy for 47 s. Batches that form by
  themselves stay small when the cost of a packet falls on another process.

## Since the night on 400

Three of those failures have been worked on: borrowing and the driver's heartbeats in [crossings.md](crossings.md), and the million waits and
the bare exchange in [storms.md](storms.md). **None of that has run on more than [100 machines](#100-machines).** We meant to repeat these rows on
400 of the 1,000, and never got those, so the table above is still the last word at 400.

| 40 machines of 10 nodes, with crossings (single runs; the lines were not kept) | Result |
|---|---|
| The headline at 4b0eb99, and at 01a83bb on 39 machines | 17.3 s cold, then 8.8 to 12.0 s; 13.0 s, then 8.0 to 10.6 s. One suspicion in the ten jobs. Digests not checked. |
| One machine cut off, at 01a83bb | 16.7 s against 10.8 |
| `--form puts`, in every try | **`OwnerDiedError`, or out of time** |
| The same at 26b37a5, once (kept, in `40x10-tenth`) | **`ObjectFetchTimedOutError` after 56 s**; 8,623 suspicions, 557 give-ups |
| The same once small reads went through crossings ([crossings.md](crossings.md); not kept) | right; and in 40 and 54 s with 45% of each core taken, where the old code failed. **It fails with 58% taken** |

## 100 machines

One node each, at 0bdb131 (`100x1`). That is enough for crossings to be used. Each machine has four times the work that it would on 400.

| Run | Result | Limit on 400 |
|---|---|---|
| The floor, medians of three: refs + exchange | 0.40 + 0.75 s; in two hops over a grid, 0.40 + 1.36 s | |
| The headline, five jobs | 5.19 (cold), 4.96, 4.28, 4.20, 4.69 s: **4.1 x the floor**, or 2.7 x that in two hops | 3 x |
| Its small tasks' p99; none missed | 59 ms | 250 |
| `--form puts` | right; 8.4 s; driver 282 MiB; nobody suspected | right; 2 GiB |
| One cut off; one loses power; ten go | 7.0 against 4.4; 5.6 against 4.6; 9.9 against 5.0 | 6 s for one |
| Half against half | told in 17.9 s; all back 2.1 s after the heal | 30; 30 |
| A million waits | right; no machine's heartbeats over 100 ms; released in 6.5 s; small gets 89 ms; one suspicion | 100 ms |
| 50,000 tasks on one object | right; no machine over; nobody suspected | 100 ms |
| A death with 200,000 waiters | told in 15.5 s; no living machine over, counting those answered; **small gets 526 ms** | 100 ms |

The floor leaves out the job's own Python, which is about 25 core-seconds, and we send each byte twice so that it has two copies. Two machines'
heartbeats were over 100 ms during the headline, and all hundred's during the bare exchange. The rows with 40 jobs, and 5,000 x 5,000, were not run.

## 4,000 nodes on one machine

These were real processes on 20 shared cores, four to each of 1,000 loopback addresses. A preloaded library slowed their clocks three or
four times, so that heartbeats did not use up the machine. Wall times therefore say little; CPU-seconds and counts do. The whole job did not
fit: it takes about 50 GiB on 1,000 nodes, and the machine allows 32,768 threads. So its shape was run on 2,000 nodes with pieces of 96
bytes, and 700 x 700 on 4,000. Every digest was right.

| | The first node, which is the driver's | An ordinary node | The driver or owner |
|---|---|---|---|
| 4,000 join: CPU; memory; descriptors | 1.1 s; 21 MiB; 1,032 | 0.15 s; 4 MiB; 28 | 0.02 s to connect |
| 2,000 x 2,000 in full on 1,000 nodes, warm (before the change below) | 0.5 s | 0.1 s; 31 MiB; 168 | 0.8 s; 215 MiB |
| The same with small pieces on 2,000, warm | 0.3 to 0.4 s | 0.05 s | 0.7 to 0.9 s; 189 MiB |
| 700 x 700 on 4,000, cold | 0.4 s; 35 MiB; 1,140 | 0.04 s, and 0.2 s to start Python | 0.15 s; 57 MiB |
| A million waits on 4,000, held for 5 s; nobody suspected | 0.8 s | 0.02 s; the owner's node, 2.1 s | 3.8 s for the release; 624 MiB |

**The driver's node sent 268 MB for one job on 2,000 nodes,** which is nearly 3 s of a real machine's network, and grows with the nodes
used. No count of messages or links had shown it. We guessed that it was the reducers' table, and that was half of it: the other half was
the map function, whose constants make it about 70 KB. Each node was sent its own copy of both, through the same few crossings.

| Option | Bytes from the driver's node |
|---|---|
| As it was | 268 MB |
| A tighter table, or a tree of nodes to pass it down | Not built: the first might halve one half; the second needs its own recovery, and an order with the tasks |
| **A link remembers the last four functions and tables that crossed it** (`framing/kept.rs`) | **21 to 23 MB** |

A link is ordered and starts afresh when it breaks, so this needs no protocol. It can hold 1 MiB after the job has gone. For 30 s after
joining, each machine's first node is still spoken to directly, and a job in that time sent 60 to 85 MB.

- One machine cut off for 30 s took the 700 x 700 job from 0.8 to 5.1 s on the slowed clock. All 4,000 were listed again after the heal.
- With host names, a node starts a thread for each lookup, and a first job starts dozens at once. They end after 2 s, and a lookup among
  1,000 lines of `/etc/hosts` costs 0.08 ms, so it was left. But 1,000 nodes on one machine ran short of threads, and the runs above use addresses.

## On the way to 100,000

- **A driver's node still asks after every node that it uses,** every 3 s, though through 2√N links. A worker does the same for its lenders, every 7 s.
  The crossings should answer for whole columns.
- **Links are never closed,** so the node that all join through keeps one to each, and a job of another shape leaves its own behind.
- **Every node, and every driver, holds the whole roster** and hears of every change: 18 MiB each at 100,000, if it stays in
  proportion.
- **The owner walks all nodes** to place tasks.
- **The driver is serial.** 25 million refs cost it 16 s, and 9 s more to drop; `--form puts` costs it 14 s for 4 million.
