# Scale: what broke at each size

The programs and commands are in [bench/night](../bench/night/README.md), and the raw lines in its `results/`. Every job
below that ended was checked by its digest. Runs are single unless a count is given.

| Size | State |
|---|---|
| 10,000 simulated nodes, joining and idle | run; no job was simulated at that size |
| 1,000 nodes on one machine | run |
| 4 machines of 10 nodes | run: answers right, small tasks slow |
| 40 machines of 1 node | run: answers right, **small tasks miss their limit** |
| 40 machines of 10 nodes | run: **not clean; a job failed** |
| 400 machines; 1,000 machines | **not run**, and not worth running until the step before is clean |

The machines are virtual, with one core and 4 GiB. Their network is a tunnel that uses that core, and gives each about
100 MB/s. Processors differ by up to a factor of two, and we had two sets of 40, the second slower. On 40 machines each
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
| Owner's messages, 200 x 200 | 225 | 987 | 1,577 | not measured |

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
287. What is left has not been traced.

One run of 40 jobs was spoiled by our own script, which stopped each machine's node as its job ended. It is not kept.

On 4 machines of 10 nodes, 1,000 x 1,000 took 10.1 s against an exchange of 3.9 s, and a job survived a cut. With four
jobs of 500 x 500 the small tasks' p99 was 5 s.

## 40 machines of 10 nodes: still broken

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
not fine is watched and dialled for as long as it stays so; and the handshakes keep the machine starved. What to try:

1. Bound the dials in progress, and back off from a peer that does not answer.
2. Ask a few strangers whether we are cut off, not the roster.
3. Let an idle node take tasks only from its own column, and close links that are idle.
4. Have an owner make again what only a crawling node holds, rather than report that it cannot be reached.

Half against half was run in that state, with 386 and 389 nodes listed. No value was wrong, none hung, and all were there
afterwards. But the cut and the heal came 12 s after the agreed times, so its seconds mean little, and one side had read
everything before the cut began. Several jobs at once, a single cut and a power loss were **not run** at this size.

## On the way to 100,000

- **The collapse above** comes first: its cost to one node grows with the cluster.
- **Joining is quadratic for the first node.** It sends each newcomer the roster: 2 GB for 10,000, and it keeps a link to
  each. It should pass newcomers on to others.
- **Every node, and every driver, holds the whole roster** and hears of every change: 18 MiB each at 100,000, if it stays in
  proportion.
- **The owner walks all nodes** to place tasks, and its node has a link to each that it uses.
- **The driver is serial.** 25 million refs cost it 16 s, and 9 s more to drop; `--form puts` costs it 14 s for 4 million.
